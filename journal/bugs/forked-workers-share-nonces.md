# Forked workers own one database at once

**Found by** the model tester of the `field` report, find 3. A supervisor that had used `rand` forked two workers. Both opened a room in one
millisecond: 40 increments were reported durable, and 20 were stored.

**Cause.** A generation is the wall clock plus a nonce. The nonce came from `rand::random()`, whose thread-local state a child inherits, so the
workers had one generation, and the replicas took the second worker's records for resends.

**Fix.** Each open takes its nonce from `getrandom`. The host's other uses of `rand` choose a replica, a delay or a sample, and safety depends on none.
A node's nonces are drawn in a process that never forks. Reseeding in a `pthread_atfork` handler was rejected: it misses `clone` and a restored snapshot of a process.

**Cost.** One system call for each open.

**Test.** `forked_child_draws_other_session_ids_than_its_parent`. Both forms of the tester's script pass.
