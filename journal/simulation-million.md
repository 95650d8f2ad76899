# One million seeds

`cargo run --profile simulation -p pagegate-simulation -- --count 1000000`

| Commit | Result |
|---|---|
| ad09e87 | Seed 673876 failed: restarts grew a full WAL past its bound (bug 8 in [simulation.md](simulation.md)). |
| 4de2dcc | Seed 245440 failed: the parts of two transfers were mixed (bug 9). A change to the system changes most seeds' schedules. |
| e501b98 | No failure in 3,035 simulated hours, which took 421 s on 32 shared cores. |
| 45740f5 | Three seeds failed: one for a liveness bug, and two for the simulator's own audit. See below. |
| 416a98a | No failure in 3,097 simulated hours, which took 481 s on 28 shared cores. |
| e5c76ad | No failure in 3,090 simulated hours, which took 514 s on 22 shared cores. Every export now has to finish. |
| 1c17b14 to f9b45ac | Four seeds failed in 5,344 simulated hours, and none lost a commit. Seeds from 400,000 on ran on the final replicas; the earlier ones had another rule for a host's report. See the last sections. |
| 706faa0 to dacb2aa | **656,000 seeds over five builds**, 119,000 of them on the last. Seven failed, and none lost a commit: five exceeded the bound on disk use with `--idle-logs`, none of them after 0f64f38, and two [delayed tickets](slow-members.md) with `--load`. A seed costs 40 ms, or 150 ms with `--load`. |

Four of the first seven runs found a new bug, so rarer ones may remain. The run of e5c76ad reached each fault and branch this often,
and in this many seeds:

```text
fault or branch                                             count     seeds
catch-up: buffered record appended                       10422126    696639
catch-up: copy brought nothing                            3934527    751830
catch-up: copy deferred for disk space                     222600     30327
catch-up: copy timed out                                  1599442    632986
catch-up: damaged pages replaced                           111651     60542
catch-up: full snapshot installed                         3871050    686157
catch-up: paced copy started                              4466075    678801
catch-up: partial snapshot installed                      2343081    636330
catch-up: record installed                               47346575    999999
catch-up: transfer no longer applies                            1         1
checkpoint: completed                                   121108995   1000000
checkpoint: deleted log forgotten                         1821866    459994
checkpoint: image write failed                              69864     33968
checkpoint: log deferred                                     3088       225
client: map adopted                                       9135333    459994
client: map refresh sent                                 13687258    875386
controller: replacement aborted                           1080646    249126
controller: replacement begun                             3170548    459994
controller: replacement completed                         2089902    459994
disk: creation failed for space                            562958     79707
disk: directory fsync failed                               170451     88872
disk: file fsync failed                                    272079    118215
disk: unsynced block lost                                  123116     74688
disk: unsynced directory change lost                       388111    201963
disk: write failed for space                               747803     89279
export: abandoned open recovered                            21917     17139
export: no durable head yet                               9734562    304152
fault: WAL stalled                                         411003    134607
fault: all nodes crashed                                   238496     93712
fault: all nodes lost power                                413577    134972
fault: bit flipped in an image                             133271     54353
fault: bit flipped in both manifests                       134740     74902
fault: bit flipped in one manifest                         139690     75145
fault: bit flipped in the WAL                              240577    112683
fault: checkpoint stalled                                  412587    135001
fault: connection closed                                   705510    182764
fault: crash at a disk operation                           710827    183644
fault: disk declared intact                                478576     96945
fault: disk rolled back                                   2275906    217937
fault: disk wiped                                         2819288    281846
fault: fsync failure                                       702618    182623
fault: host crashed                                        415953    134895
fault: host paused                                         563225    162537
fault: image file lost                                      38848     24234
fault: node crashed                                        409562    134430
fault: node lost power                                     411659    134859
fault: node paused                                         565711    162326
fault: one-way partition                                  4320099    444443
fault: page cache evicted                                  409071    134683
fault: partition of a host                               17684079    415825
fault: partition of a node                                1177721    232772
fault: power loss at a disk operation                      704355    182832
fault: space limited                                       406598    134517
fault: space limited on all nodes                          238266     93367
flusher: chunk sealed                                     6303261    263629
flusher: commits merged                                    262434     81222
flusher: large commit added                               3730984    299929
flusher: probe sent                                       5324772    615956
flusher: record resent                                   29073216    999933
host: commit refused for backlog                          8860454    120938
host: database deleted                                    1378365    378493
host: export verified                                     9050145   1000000
host: import found a database                              995004    291585
host: local file reused                                    868917    460780
host: open completed                                     21329934   1000000
host: open found no database                              2734483    509630
host: open had a stale epoch                              6469980    507838
host: open timed out                                      5144339    321348
host: ownership confirmed                                 1904052    332378
host: read failed                                           82645     44315
host: read verified                                      20922541   1000000
host: tickets resolved                                   25999270   1000000
image: compacted                                           542663     82690
image: copies replaced in a snapshot                       319536    170371
image: created                                            9246877    962190
image: incomplete file removed                              24659     14442
image: layer appended                                    28258672    869159
image: pieces collapsed on a whole page                   7006172    310243
log: change skipped after a WAL gap                         15007      3843
manifest: copy missing or damaged                        14722451   1000000
membership: copy complete                                 2705811    459994
membership: map adopted                                  29311206    459994
membership: rejoined with retired logs                     694844    165371
membership: restart repeated in a later epoch             7060312    459113
membership: retired shard deleted                         1617712    459994
membership: shard left                                    3654020    459994
membership: summary of a recovering member ignored        1867499    309682
membership: summary of an old incarnation ignored           11055      9899
network: frame delayed                                  102363132    496156
network: frame dropped by a partition                   134864737   1000000
network: frame duplicated                                43939583    488379
network: frame lost                                      47551770    398464
network: frame reordered                                 98942414    498403
node: WAL write failed                                     989582     97671
node: damaged image detected                               124638     62419
node: map deferred by overload                             234123     40965
node: record refused for disk space                        671854     52165
open: promises timed out                                   196363     32452
open: replicas disagree on existence                       512450    200707
open: retried delete found a newer database                318755     81545
open: retried with a higher generation                   85352754    987456
open: start record acknowledged too late                      170       167
open: start record timed out                                 4911      4364
operator: damaged disks replaced                              120       120
operator: loss accepted                                    220157     12853
process: ended during a WAL write                          376171    168430
process: ended during a job                                422292    170833
process: ended during recovery                              27151     22920
process: recovery failed                                   142236     22587
process: request deferred by overload                    39864452    168766
quorum: vote of an old incarnation excluded               4775711    336059
quorum: vote of another epoch ignored                     2010408    271539
read: moved to another replica                            1059658    304444
recovery: lost state detected                              110293     75475
replica: conflicting tail replaced                        1452591    448837
replica: delete copied without its history                 287600    139671
replica: duplicate acknowledged                          10734785    733511
replica: gap                                             45388475    999960
replica: previous owner notified                         80922298   1000000
replica: read refused for its head                         354106    179116
replica: read served at a later base                        80284     54160
replica: request of a later epoch                         2058813    237659
replica: request of an earlier epoch                     35383858    459994
replica: request refused during a restart                90881478    963279
replica: request refused during catch-up                 11560155    450591
replica: stale generation refused                       243173971    992324
restart: lagging log found by comparison                  4839865    733732
restart: log below its required rank                      6087803    942886
restart: rollback detected                                3511539    365078
restart: shard recovered                                 18398957   1000000
restart: two members lost state                            468362     13345
session: durability timeout                                200032     83220
session: fenced                                         106598778   1000000
session: moved to a later epoch                          15030290    459994
wal: extension of no head skipped                           27310      5831
wal: segment recycled                                   190781122    916380
wal: torn or damaged frame skipped                          23084     17290
```

## Seed 301756: a stopped member's vote blocked the other two

A commit ended in `DurabilityTimeout` although two of three members had acknowledged it.

1. Nodes 0 and 1 lost their disks, and node 1 restarted with incarnation 1.
2. A delayed announcement of its previous start, with incarnation 2, reached node 2 alone. Node 2's votes carried that number.
3. Node 2 stopped before the periodic comparison from which node 1 would have adopted the number (bug 7 in
   [simulation.md](simulation.md)).
4. The host kept node 2's last vote. `Votes` compared each vote with all the others, so it excluded every later vote of node 1.

`Votes::iter_quorums` now compares only the votes within each quorum. The safety argument needs no more: the result is the same as if
the network had lost the other votes. Notifying node 1 at once was rejected, because that message can be lost too. No data was lost,
and pacing and map refresh had no part in the failure.

The test `the_vote_of_a_stopped_member_does_not_block_the_quorum_of_the_other_two` failed before the change. After it, the seed,
20,000 further seeds and the model checker's tests pass.

## Seeds 436197 and 639204: damage that the audit had cleared

A node must report no damage unless some was injected and is not yet repaired. In both seeds the node was right, and the simulator had
declared the repair too early.

- **639204.** The damaged last frame of the WAL changed nothing that the audit compared. The next frame made it a gap. The audit now also
  compares the LSN. That also keeps a node marked as damaged for longer; a second reader counted no such case in 61,885 repairs.
- **436197.** After two disk losses, a delayed announcement gave a peer an incarnation above the repaired node's. Its next start took that for a
  rollback, and caught up from both peers. The audit now accepts this for a shard whose incarnation was still below a lost one at the repair.

My first version accepted it after any start with a damaged disk. A second reader showed three bugs that this would have hidden, such as a
stale flag that survives a restart, and proposed the present rule.

## Seed 114836: damage in a file that nothing reads

A crash left `manifest-b.new`, and a read error was then injected into it. The audit took that file for a copy of the root, and waited for ever for the node to rewrite it. The node was right: it never
reads a `.new` file, and truncates it before its next use. The audit now ignores such files, so it also checks that node again sooner.

## Seed 309643: the audit ran out of polls

Every node reported complete replicas, and the wait still timed out. Its polls grow to 13 s apart, each audited the nodes only up to the first that was busy, and two disks were replaced with five polls left. Each poll now audits
every node. The timeout and the conditions are unchanged: `one_poll_audits_every_node`.

## Seeds 638517, 891617 and 954153

They failed at `fcdbd0b`. Later changes of timing gave those numbers other courses, so each was traced at that commit, and is now a scenario in `repairs.rs`.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 891617 | A disk used one incarnation for two processes. Its peers knew the first, and had restarted since. With no process in common, it counted as a disk of another history. | Histories have tokens, and nonces decide none. | `an_intact_disk_whose_peers_know_another_process_with_its_number_recovers`, which was an expected failure, and `repeated_crashes_during_starts_need_no_operator` |
| 954153 | The same, for an old disk whose unannounced number an emptied one had taken | The same | `damaged_disk_beside_intact_members_needs_no_operator`, which fails at `fcdbd0b` with the conditions of the seed |
| 638517 | A scrub read a damaged segment of a retired log. The node deleted and forgot that log, and joined the shard again. The new log had copy number 0 again, so the late result marked it as damaged. | A scrub's result counts only while the catalog has one of the layers that it read. | `node_that_has_left_a_shard_reports_no_damage_of_its_old_log`, which fails without the fix |

The first guess for 638517, that the audit was wrong, was itself wrong. The other seeds that tests had pinned were replaced in the same way, since a seed
that has changed its course checks nothing.

## Seed 108189 at `a5a1aa4`: the audit took an empty disk for a repaired one

All files of a running node without shards were removed. The audit recovered a copy of that disk with the token of `cluster create`, which only a first start has, and so found the same map.
The real restart had no map, which the audit reported as lost state. The copy now starts as the next process would.
