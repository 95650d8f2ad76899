# Tickets and gates passed a call whose failure nothing handled

**Found by** the model testers of the `nodejs` report (find 13) and of `clients1` (find 4), and the fifth, eighth and ninth reviews of false results.

**How it showed.** A ticket resolved and "saved" was sent under `--unhandled-rejections=warn`, through a gate that was created after the failure, and after a `finally` block had rethrown the error in a later turn.

**Cause.** The package listened only beside a listener of the application, and only for one turn. A new gate ignored earlier failures on purpose.

**Fix.** It also listens in each mode that is not fatal, and keeps listening: a later report of a call's error fails the next ticket. A new gate has no exemption, because a player
who reconnects would get the same state from memory.

**Cost.** After an unhandled failure, messages from outside a body close their gates until a `db.ticket()` reports it. The test that expected the new gate to send now expects 4001.

**Tests.** `an unhandled call fails the next ticket in each mode that is not fatal`, `a failure that is reported as unhandled in a later turn fails the next ticket` and
`a message does not follow an unhandled call that failed in an earlier turn` in `process.test.ts` fail on `f4ccd7a`. Both scripts pass.

A combinator that discards an error, and the time inside `finally`, have [their own file](node-discarded-calls.md).
