# A stored blob passed for a WAL frame header

**Found by** the model tester of the `storage` report, find 4.

**How it showed.** Rows held headers with each node's `process_nonce`, which `status --json` prints. After a restart of all nodes, each
reported `wal-4 lacks the synced frame`, and every shard had `lost state`.

**Cause.** One number was both the public process nonce and the WAL's `start_nonce`. Replay scans the stale bodies of a recycled segment
for a later header with that nonce. The report's lead also held: a forged frame with a valid body was applied.

**Fix.**

- The nonce comes from the operating system and is stored only in the WAL. Its high 16 bits are a constant, which tells it from the
  public nonce of an existing WAL without a change of the format.
- In an extent with a public nonce, replay applies only the chain of frames from the extent's start. Each carries its predecessor's
  checksum, which a blob's author does not know.
- A header whose LSN is further ahead than the segment has bytes is ignored.

**What cannot be decided.** In a WAL of `f4ccd7a`, a forged header with a plausible LSN looks exactly like a real frame whose
predecessor's write was lost. Ignoring it could drop acknowledged frames silently, so the node reports damage and recovers from its
peers. That concerns only the first start after the upgrade, and costs nothing if the nodes restart one at a time. Skipping the bodies of
intact stale frames would not help: the blob is usually in the frame whose header was just overwritten.

**Cost.** Real damage in a WAL of `f4ccd7a` also discards the later frames of that extent, which the peers then supply. One public nonce
in 65,536 has the constant by chance, and is trusted as before. The WAL of format 1 has a salt that was never shown.

**Tests.** `a_blob_with_the_process_nonce_is_no_frame`, `the_start_nonce_on_a_real_disk_does_not_follow_from_the_process_nonce` and
`a_wal_with_a_public_nonce_replays_only_its_chain_of_frames`.

The original case passes. So does a copy in which `f4ccd7a` writes the WAL and the fix replays it; `f4ccd7a` itself fails that copy.
