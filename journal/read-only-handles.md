# Reads that fence nobody

**Problem.** `pagegate sql` and `mode=ro` stopped the room that they looked at, and an export could need a generation, which a read-only credential may not take.

**A whole copy.** A read-only handle is a [prefetch](handover.md) that never opens: it copies the database, and then polls for changed pages. They wait in a second set of local files until the copy is
one durable commit again, and enter the page cache between transactions. Reading pages on demand would need the nodes to keep old versions for each reader. The cost is the copy at the open, and space for two.

The shell starts on such a handle, and takes ownership at the first statement that writes, or at `BEGIN`.

**An undecided tail.** An open that is abandoned after its promises can leave a last commit that is neither durable nor lost. [An export](export.md) used to wait for that open's timeout and then open the
database itself. A reader now sends `DecideTail`, and the node runs the same two state machines, `HeadSearch` and an open in `Recover` mode, as a client of its shard. It observes the abandoned attempt for the
whole timeout itself, so the request is only a hint, and no reader can make it fence an owner. Nodes may therefore send `Query`, `Prepare` and `Append` to each other.

The simulator runs those state machines from a host process. The node's task around them is tested only on real processes, by `export_succeeds_on_two_nodes_after_an_abandoned_open`.

**Exports** stream a `Pull` into the target file. Chunks are applied as they arrive. If a start record then cancels them, the copy starts again and skips that series.
