# In three simulated runs, a node misjudged its disk's history (open)

**Found by** the simulator, in seeds 0 to 599,999. None was repeated on real processes.

- **Seed 290425.** After two rollbacks of a disk, one node takes its disk for that of another history, and waits for the operator for ever. The other two members keep serving.
- **Seed 594113** ends in the same wait.
- **Seed 471956.** During a shard's move, a node with an intact disk discards a synced log as abandoned. The run ends at that check, so it does not show whether a durable commit is lost.

**Cause.** Not traced, and no fix was tried. The runs pass through the rules for [histories](bug-second-founding.md).

Seeds 208130 and 339489 also failed in that range. They pass since the audit no longer counts a node as repaired after a failed commit.

**Tests.** `a_rolled_back_disk_is_not_taken_for_a_foreign_one` and `an_intact_node_discards_no_synced_log` are expected to fail, as is `a_damaged_disk_is_not_taken_for_a_foreign_one`.
