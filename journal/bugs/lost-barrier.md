# A barrier was `Lost` although some of its calls survived

**Found by** an earlier model review of false results.

**How it showed.** A barrier follows two calls. The first is durable, and a stop keeps the second from running. The barrier's outcome was `Lost`, so a program that repeats both applied the first twice.

**Cause.** The identifier named only the barrier's last commit, and `Lost` meant that at least one call was absent.

**Fix.** Tickets divide a generation's calls into groups. A barrier's identifier also names the first commit since the previous `db.ticket()`, as the extension's tickets do. If that commit
has survived and the barrier has not, `get_outcome` fails with `PartlyApplied`. It is an error and not a fifth outcome, because a program that only tests for `Lost` would take a new outcome for success, in Node.js
without a compiler's warning. Two tickets without a call between them describe the same group, and `gate_value` ends none.

**Other rules.**

| The group begins at | Why not |
|---|---|
| The open | It needs no knowledge of the program, but nearly every generation has a surviving commit. A program with one call before each barrier would never get an answer again. |
| The last commit that was durable when the barrier was taken | The program has not been told of it. The first call above can be that commit. |
| The last result that the program has received | A program that pipelines calls and barriers always has a surviving commit behind that, and would get an error for each lost barrier. |

The library cannot tell which task has taken a ticket. Tasks that share a database and each take barriers divide one another's groups, so the manual sends them to their calls' own tickets.

**Cost.** The text of a barrier with several commits ends in `/FIRST`, which an earlier release refuses to parse. A program gets an error where it got `Lost`, also if it has awaited the group's surviving calls. `TicketId` has
a new field, and `gate_value` allocates once more.

**Tests.** In `host_api/results.rs`: `lost_barrier_has_no_surviving_call`, `outcome_of_each_barrier_describes_the_rows_of_its_calls` and `barrier_behind_a_discarded_failure_is_not_lost_with_a_surviving_call`.
Two older tests that expect `Lost` now take a ticket behind their schema, whose commit would otherwise be in the group.
For Node.js: `a ticket is not lost if one of its calls has survived` in `results.test.ts`. In `a required call that fails, ...` the ticket covers a committed call, so its error's `outcome` is now `unknown`.

**The extension.** The model tester of the `core8` report (find 1) showed that `pagegate_status` still answered `lost` for such a barrier if its last call was not applied, because it kept that mark when it asked about the first
commit. Test: `test_loss_of_a_later_commit_does_not_report_the_callers_as_lost`.
That tester's script passes with the fix: both Node.js and the extension report a partly applied ticket.

The model tester of the `clients9` report (find 4) then got `partial` for such a barrier of a deleted database, because any outcome of the first commit but `Lost` counted as survival. It is now `expired`, as in the library. The same test covers it, and the script passes.

The `core8` report's script, which resolves a partly applied barrier through Node.js and the extension, passes.
