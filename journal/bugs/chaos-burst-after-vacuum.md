# A VACUUM let the chaos checker excuse a commit that was missing from a burst

**Found by** a model reviewer, who checked `b4e4c6d` and `6e24a25` and wrote neither. [chaos.md](../chaos.md) has their history.

**Verdict: still less strict, and now restored.** Since `b4e4c6d` the checker omits a refusable call of an unanswered burst if the database has no trace of it. A commit that was lost from the middle has no trace either,
so `6e24a25` compared the recovered sequence with the number of commits. But it allowed one extra commit for each `VACUUM` call of the generation, even one that was refused or had changed nothing. After such a call,
the loss passed again. The checker before `b4e4c6d` reported it. The same slack hid a missing commit of a `VACUUM`.

**Fix.** An answered `VACUUM` counts exactly the commits that its ticket shows. Only one without an answer, or with a stop, may count as 0 or 1. The prefix may also end before a `VACUUM` that follows its last write.

**What remains an inference.** The results of an unanswered burst do not exist, so the checker proves that an omitted call took no sequence number and left no row, and not that its caller saw a rejection. Answered bursts check that directly.

**Test.** `earlier_vacuum_does_not_excuse_a_commit_that_is_missing_from_a_burst` fails with the previous checker.
