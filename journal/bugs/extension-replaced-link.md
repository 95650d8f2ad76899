# A replaced link to `cluster.toml` started a second host

**Found by** the model tester of the `extension` report (find 15).

**How it showed.** The next open failed with "Address already in use" for `metrics_listen`.

**Cause.** The link was resolved again for each generation.

**Fix.** Each absolute path keeps its first resolution.

**Cost.** None.

**Tests.** `test_replaced_link_keeps_its_host`.
