# After a short stall, the polls of prefetches requested their changes again and again

**Found by** a run of CI, in which `changes_that_queue_on_a_slow_link_are_requested_once` received over twice the changes. It passed 118 reruns.

**Cause.** A poll timed out once its node had completed no reply for a second. In the test 12 connections share 8 MiB/s, so each reply of 400 kB takes 0.6 s, and a stall of 0.4 s is enough.
All polls then timed out together. Their replies still arrived, but were discarded and counted as no sign of life, so the repeated polls behind them timed out too.

Each candidate was forced once, on a copy of the test. The figures are the bytes received divided by the changes. The test ends at about 0.75, fails at 2, and the copy gave up at 3.

| Fault | Before | After |
|---|--:|--:|
| None | 0.76 | 0.71 |
| The cache disk hangs for 7 or 12 s (the earlier, wrong guess) | 1.02 to 1.03 | 1.02 |
| The host is paused for 3 s | 0.73 to 0.78 | 0.73 to 0.76 |
| One node, or the nodes' disks, stall for 3 to 20 s | 0.72 to 0.78 | 0.76 to 0.80 |
| The link stalls for 0.4 s | 1.35 | 0.78 |
| The link stalls for 1.2 s | 1.45 to **2.29** | 0.78 to 0.81 |
| All nodes stall for 1.5, 4 or 9 s | **2.15 to 3** | 0.73 to 0.76 |
| The link has 4 or 2 MB/s | 1.40, **3** | 0.75, 0.77 |

CI's log has no figure, so which of the last four it met is unknown. A stall has an effect only while the replies are in flight, which is why the earlier pauses showed nothing.

**Fix** (`host/src/handover`). A poll counts its node's silence only while another replica of its database is responsive: that one has just replied, or owes no reply and has not timed out.
Otherwise a second request could only add load. Requests for pages keep the old rule, since their window bounds what they discard.

**Rejected.** No timeout below 16 s for polls: with one dead node every copy would be that stale. Accepting late replies: the copies complete, but the duplicates still fill the link.

**Cost.** If the requests to all three replicas are lost, those polls are repeated after 16 s instead of 1 s. An open then has more changes to read.
A host that polls many more nodes than it has replies in flight usually finds a responsive replica, and behaves as before.

**Test.** `changes_that_arrive_after_the_reply_timeout_are_requested_once` fails without the fix. The first test has the same workload and limits. The scripts of `host` 5 and 10 still pass.
