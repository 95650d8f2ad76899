# Two instances of the Node.js package wrote to each other's databases

**Found by** the model tester of the `nodejs` report, find 1.

**How it showed.** pnpm hard-links the addon into two projects, so one thread ran two copies of the JavaScript over one loaded library.
A write to `shop` was stored in `audit`, and was confirmed during a stall.

**Cause.** Each copy allocated database identifiers from 0, and the addon's table for the thread overwrote an occupied slot.

**Fix.** The table allocates the identifiers, and asserts that the slot is free. It costs nothing. The limit of 1,048,576 open databases
for a thread is now found after the open.

**Test.** `two instances of the package that share the addon keep their databases apart` in `process.test.ts` fails on `f4ccd7a`. The tester's script passes.

## A gate did not follow the other instance's bodies

A lead from that work, and then reproduced: a body of one instance sent through a gate of the other, was rolled back, and the message left. Each instance has its own hook.
Each now registers the function that lists a message's conditions under a global symbol, and a gate calls all of them.
`a gate follows the bodies of another instance of the package` in `process.test.ts` fails without that. A deadlock across two instances still ends only with `BODY_TIMEOUT`.
