# The trading game hid a paused host and lost nodes, and its launcher did not stop

**Found by** the model testers of release 0.1.0, and again on `f4ccd7a`.

**How it showed.** After SIGSTOP of a host, its rooms hung under a healthy badge, and the launcher ignored SIGTERM. Two killed nodes did not show either. After SIGKILL of the launcher, its cluster blocked the next start.
The hints named no node and no command.

**Cause.** The launcher reacted only to a host's exit, and the page only to a closed socket. The cluster ran in its own process group, and only the launcher's `exit` listener ended it.

**Fix.** Hosts report twice a second, and the launcher kills one that is silent for 10 s. The page pings through `confirmOwnership()`, and shows "No response" after three intervals. The cluster runs under a small process that ends it
when the launcher's channel closes. The launcher prints each node's process id and command.

**Tests.** The last three cases of `mistakes.test.ts` fail on the game of `f4ccd7a`.
