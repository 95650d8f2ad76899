# The graph of a body's promises misjudged errors, and retained results

**Found by** the model tester of the `node2` report, finds 4, 5, 6 and 8. An [earlier fix](node-handled-errors.md) caused all four.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| 6 | A helper wrapped a statement's error, which then lost a hand-written timeout or ended an ignored `Promise.allSettled`. The rest of the body was durable. | Any consumer of a handler's promise counted as an effect. | A wrapped error must end in a `catch` block. A combinator, or a `then` handler that only returns, does not count. |
| 4 | The second savepoint whose error was caught one function up rolled the body back. | V8 names no parent for the `then` of a subclass, so the savepoint's promise seemed to have no consumer. | It counts as consumed. Its subscribers are checked elsewhere. |
| 5 | A body that paged through 400 MB ran out of heap. | The graph held each promise, and never pruned one that was resolved outside the body. | It holds weak references, and a set of the identifiers that are pending. |
| 8 | A savepoint's error that `Promise.allSettled` reported rolled the body back, unless it settled last. | Only the last job resolves a promise. | The order of creation links a subscription to its combinator. A rejection has an effect if that was pending, and is later fulfilled and consumed. |

A first rule for find 6 required the receiving job to create a promise. It reopened find 7 of the `nodejs` report, whose helper catches the error and returns.

**Cost.** A `WeakRef` and a set entry for each promise of an asynchronous body.

**Tests.** In `handled-errors.test.ts`: `a wrapped error of a statement that nothing receives rolls back`, `a body catches any number of errors one function up`,
`a body does not retain the results of its statements` and `Promise.allSettled reports an error of the application in any order`. Each fails on `f091e6c`. The tester's scripts pass.

The [next fix](node-rejection-paths.md) replaced the rules of finds 4, 6 and 8.
