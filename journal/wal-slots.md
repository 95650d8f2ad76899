# Short entries in the WAL

## Problem

At 600,000 commits a second three nodes wrote 286 MiB/s to one disk, 213 of it WAL, and that disk has [episodes limited to about 270](device-time.md#a-device-that-limits-its-bandwidth).
An entry had 119 bytes: 74 of patches, 37 for its database, generation and predecessor, and 8 of integers. Padding was 4%.

## Options

| Option | Verdict |
|---|---|
| LZ4 on each frame | A frame has 450 entries of 2,000 databases, so identifiers hardly repeat within it. Not measured. |
| A table for each extent | The writer would transcode each entry, with a cache miss on its one thread. Damage before a checkpoint's start would cost later entries. |
| A prefix of the identifier, resolved against the replayed logs | Format 1 did so. An entry that fits no log cannot be told from one that a checkpoint covers. |
| **A table from each checkpoint's start** | The log's state, which is in the cache anyway, holds its slot. Replay needs nothing but the WAL, and an unknown slot is always damage. |
| Sharing a block between two frames | Saves the 4%, and writes a synced block again |

A log's first batch in a table defines its slot. Each later one has 8 to 10 bytes beside its patches, instead of 45.

- **A failed fold holds the WAL back to the start of a checkpoint**, and no longer to its log's first change, because a replay can only start with a table.
- **Four bytes of the hash remain.** After a lost frame, a slot's next entry would otherwise apply to the wrong predecessor. A count of entries is shorter, but a later table reuses the numbers.
- **A capture also starts a definition.** A lost frame then costs the same logs as before: those with an uncaptured entry in it.

## Result

[`compare.py`](../experiments/small-groups/compare.py) on an idle machine with 32 cores, three alternating runs.

| | `706faa0` | With all changes of [small groups](small-groups.md) | Those, with every entry a definition |
|---|---|---|---|
| `peak.toml`, 1 MiB: a node's bytes for each commit | 168, 167, 167 | **140, 144, 140** | |
| One node at 600,000/s: CPU, us | 2.84, 2.16, 2.44 | 2.27, 2.39, 2.19 | 2.46, 2.49, 1.99 |
| 60,000/s, without growth ahead: bytes | 186, 187, 186 | 140, 139, 139 | |

No other change affects the bytes at peak load. Three nodes now write 240 MiB/s instead of 287. The CPU shows no gain.

I had expected 130 bytes: the WAL loses 36, and an entry counts less towards a checkpoint, so those are a quarter rarer. Runs of 20 s have two or three checkpoints and cannot show that part.
The price is memory: a node's peak RSS was 861 to 988 MiB instead of 822 to 879, and a restart replays up to a third more records.

**The slow episodes did not end.** In five of six runs the probe's p99 was 31 to 32 ms, mostly in the first ten seconds after the seeding, as in all three runs of `706faa0`.
So they depend on what the seeding has written, and not only on the rate of the load.

3,500 fresh seeds of the simulator passed, 23 of them with an entry whose predecessor was lost.
