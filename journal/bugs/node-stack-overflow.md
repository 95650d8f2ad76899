# On Node.js 20, a stack overflow ended the process

**Found by** the model tester of the `nodejs` report, find 15.

**How it showed.** After any asynchronous body, a recursive `async` function that met deeply nested JSON exited with 7, in spite of `try`.

**Cause.** The package had two promise hooks, that of `v8.promiseHooks` and that of `async_hooks`. With one, Node.js 20.20 lets the `RangeError` through. The review's guess, that any hook is fatal and that
Node.js 22 must be required, was wrong.

**Fix.** One hook of `async_hooks` follows promises and callbacks. `v8.promiseHooks` is installed only from an `await` of a statement that may fail to the next promise, since nothing else names the awaiting function.

**Test.** `a stack overflow in an async function can be caught after a body has run` in `process.test.ts` fails on `f4ccd7a`. The tester's script passes. Node.js 20.19 was not run.

## Still open: a `vm` timeout inside a microtask

This work found that Node.js 20, 22 and 24 abort with "async hook stack has become corrupted" if a timeout ends a microtask of an `afterEvaluate` context while any hook is enabled. A program without the package
does the same. The terminated job never pops its context, and no public function can. Without the hook, a rolled-back body's timer would send its message. An expected failure in `process.test.ts` shows it.

Six ways around it were run on those three versions, without the package. A hook with only `init`, a hook that disables itself before a job of another context, and `--no-force-async-hooks-checks` all abort.
`AsyncLocalStorage`, and a hook with `trackPromises: false`, survive only on Node.js 24. `v8.promiseHooks` alone survives everywhere, but sees no timer or callback.
