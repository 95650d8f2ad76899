# A message from a socket's own `send` overtook durable ones

**Found by** the model tester of the `clients5` report, find 1.

**How it showed.** A socket whose `send` used its gate synchronously received "first, third, second". With `gate.close()`, "second" was dropped behind close code 1000.

**Cause.** `Progress.advance` raises `flushed` before it resolves the waiters, and a new waiter was resolved at once although earlier ones were still listed.

**Fix.** A new waiter joins the list while that has one which is due. It costs nothing.

**Test.** `a socket that uses its gate from send does not overtake earlier messages` in `output-gate.test.ts` fails on `4400739`. The tester's script passes.
