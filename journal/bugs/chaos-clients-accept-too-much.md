# The chaos clients accepted more errors than the cases that justified them

**Found by** a model reviewer, who checked four changes and wrote none of them. In each, the error that prompted the change was legitimate.

| Change | Verdict | Now |
|---|---|---|
| `57d952e`: any `OperationAborted` is the expected constraint violation | Less strict. The library has two other errors with that code, so a transaction that it had wrongly rolled back passed if the write was meant to violate a constraint. | Accepted only for an autocommit write with an abandoned statement, and only with the message for that case |
| `1e7a971`: the extension's driver falls back to `pagegate_ticket(generation)` when `pagegate_ticket()` reports a lost write | Less strict. Nothing checked that a write could have been lost, so an extension that always refused the plain form would have passed. | Accepted only after an earlier generation of that name has stopped in the process. Otherwise it violates ExpectedErrors. |
| `VACUUM`'s plain `SQLITE_IOERR` is reported as unavailable | Less strict. It covered every I/O error of a `VACUUM`, and not only a read that timed out. | The generation must have stopped, or the connection's next statement must fail with `SQLITE_IOERR_READ`. With a stalled store, both held. |
| `integrity_check` is repeated after a row with the code of `SQLITE_IOERR_READ` | As strict. That code is accepted from every other statement. The row is never taken for success: the repetition gives a verdict, which is checked, or an error. | Unchanged |

The driver does not know whether a stopped generation really lost a write, so it still accepts the refusal after a stop that lost none.

**Tests.** These are the clients of `every_promise_holds_under_every_fault` and `scripts/test-chaos.sh`. A run of 90 s with three extension hosts passed with the narrower rules. No deliberate bug was planted to trigger them.
