# A synchronous body committed without its helper's write

**Found by** the sixth and seventh reviews of false results, which left it open.

**How it showed.** The body called an `async` helper that awaited a timer before its statement, or wrapped an error. The call was durable without that write.

**Cause.** The body committed one phase of the event loop after it returned, and looked only for its statements' own errors.

**Fix.** It is rolled back if a promise that it created is then pending, or has been reported as unhandled. Keeping the transaction open until they settle would
have let any background request block the database.

**Cost.** A synchronous body can no longer start asynchronous work, such as logging. It gets a `UsageError` that says so.

**Test.** `a synchronous body is rolled back if it leaves a promise pending or unhandled` in `process.test.ts` fails on `f4ccd7a`. The recorded case passes.
