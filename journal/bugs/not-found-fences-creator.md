# An open that failed with `NotFound` fenced the creator

**Found by** the model tester of the `operator10` report, find 4.

**How it showed.** A plain open ran beside another host's first `open_or_create`. In 43 of 1,800 trials it got `NotFound`, and the creator was fenced, so nobody owned the room.

**Cause.** One replica already had the create, and promised the later open. The other two reported no database, on which the open finishes. [The fix for opens with an epoch](rejected-open.md) did not cover this.

**A fix that was undone.** An open or a delete that can fail with `NotFound` took its first counter from the clock less 3 s, so a replica with a recent create rejected it, and it then asked for unconditional promises.
The script passed. The model tester of the `history11` report showed two regressions: such an open stopped a concurrent import in 117 to 156 of 600 trials instead of 12 to 27, and a dead host's delayed
`open_or_create` fenced an open that began up to 3 s later. The old bug stops a generation, and loses no durable commit.

**Fix.** An open or a delete that can fail with `NotFound` first sends a query, which fences nobody.

| The quorum reports | The call |
|---|---|
| No database, logs of one generation, and no later promise | Fails with `NotFound`, and sends nothing else. A delete goes on if the log may end with the chunks of an import. |
| The database, on each replica | Asks for unconditional promises. If the database has been deleted meanwhile, a creator is then either adopted or tries again. |
| Anything else | Repeats the query until any quorum agrees, for a limited time, and then does the same. |

The repetition is for imports, which cannot try again once their start record is durable: going on at once is what stopped them in the undone fix. An import that stays undecided for that time is still stopped. It cannot be told
from an abandoned one, and `NotFound` must stay true. So is one that a delete meets before its first chunk.

An open with an epoch that follows a prefetch still skips the query. It never fails with `NotFound`, but with `Unavailable`, whose outcome is unknown.

| Script | Before | After |
|---|---|---|
| Creators fenced or failed beside `NotFound`, of 1,800 | 59 | 0 |
| Imports stopped beside `NotFound`, of 600 | 18 | 0 in each of three variants |

**Rejected.** Waiting for the third replica delays each `NotFound` while a node is down, and then still has to guess. A replica that promises only once the create is durable would make hosts of the previous release report `NotFound` for a database that exists.

**Cost.** A plain open takes three round trips instead of two, and so does a handover without an epoch. A delete takes one more too. An open with `create` is unchanged. The first call behind an abandoned create or import takes up to eight more and 0.5 s. A query is resent less often than a `Prepare`, so opens ended 0.5 to 0.9 s later after a partition of 2 s.
The simulator and the model check drive the opener without the query, with conditional promises first.

**Tests.** `call_that_finds_no_database_fences_no_creator` replaces the simulator's expected failure. It is a random race, which failed in its one run without the fix. The cause of the undone fix's regressions has `open_starts_at_no_lower_counter_than_an_earlier_create`.
`open_that_finds_no_database_lets_an_import_finish` bounds the share of stopped imports. A stalled import has the expected failure `open_that_finds_no_database_fences_no_stalled_import`.

## Regressions and variants

**Found by** the model tester of the `host14` report, finds 1 and 3.

| How it showed | Cause | Fix and test |
|---|---|---|
| With a round trip above a tenth of `open_timeout`, every open behind an abandoned create was `Unavailable`. | The query was repeated eight times, whatever remained of the timeout, and only an open decides the name. | The repetition gets at most a quarter of the time that the open does not need. `open_decides_an_abandoned_create_on_a_slow_link` |
| A timeout no longer named its cause. | The host's deadline expired before the opener's. | The opener gets what remains. `timeout_of_an_open_names_its_cause` |
| An open stopped each import whose host could not reach one node. | Only the first quorum to reply was judged. | Any quorum that agrees decides. `open_fences_nobody_if_a_slower_quorum_agrees` |

**The remaining cases** had one cause: an import could not try again. An open whose query saw the database, and that then lost to a delete, stopped the import that followed in 24 of 300 restores, and any
open stopped a stalled import. An import now [starts again](../replacement.md) if a later generation of its own shows that its commit is not in the log. Also, a delete that a replica knows to be durable gives
`NotFound` without a promise. `opens_beside_a_delete_let_the_next_import_finish` and `open_that_finds_no_database_fences_no_stalled_import` pass.
