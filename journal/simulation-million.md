# One million seeds

`cargo run --profile simulation -p pagegate-simulation -- --count 1000000`

| Commit | Result |
|---|---|
| ad09e87 | Seed 673876 failed: restarts grew a full WAL past its bound (bug 8 in [simulation.md](simulation.md)). |
| 4de2dcc | Seed 245440 failed: the parts of two transfers were mixed (bug 9). A change to the system changes most seeds' schedules. |
| e501b98 | No failure in 3,035 simulated hours, which took 421 s on 32 shared cores. |
| 45740f5 | Three seeds failed: one for a liveness bug, and two for the simulator's own audit. See below. |
| 416a98a | No failure in 3,097 simulated hours, which took 481 s on 28 shared cores. |

Three of these five runs found a new bug, so rarer ones may remain. The last run reached each fault and branch this often,
and in this many seeds:

```text
fault or branch                                             count     seeds
catch-up: buffered record appended                       10420389    696700
catch-up: copy brought nothing                            3937256    752052
catch-up: copy deferred for disk space                     223643     30369
catch-up: copy timed out                                  1600393    633085
catch-up: damaged pages replaced                           111644     60548
catch-up: full snapshot installed                         3870469    686105
catch-up: paced copy started                              4465433    678834
catch-up: partial snapshot installed                      2343342    636248
catch-up: record installed                               47370978    999999
catch-up: transfer no longer applies                            1         1
checkpoint: completed                                   121108725   1000000
checkpoint: deleted log forgotten                         1821900    459994
checkpoint: image write failed                              70010     33980
checkpoint: log deferred                                     3086       225
client: every node asked for its map                     13689878    875392
client: map adopted                                       9136028    459994
controller: replacement aborted                           1080709    249141
controller: replacement begun                             3170423    459994
controller: replacement completed                         2089714    459994
disk: creation failed for space                            564049     79705
disk: directory fsync failed                               170463     88882
disk: file fsync failed                                    272032    118216
disk: unsynced block lost                                  123154     74744
disk: unsynced directory change lost                       387542    201803
disk: write failed for space                               751252     89317
export: no durable head yet                               9736650    304176
fault: WAL stalled                                         411088    134693
fault: all nodes crashed                                   238560     93732
fault: all nodes lost power                                413543    134958
fault: bit flipped in an image                             133242     54362
fault: bit flipped in both manifests                       134766     74915
fault: bit flipped in one manifest                         139723     75171
fault: bit flipped in the WAL                              240620    112705
fault: checkpoint stalled                                  412541    134998
fault: connection closed                                   705555    182774
fault: crash at a disk operation                           710625    183619
fault: disk declared intact                                478512     96923
fault: disk rolled back                                   2275611    217903
fault: disk wiped                                         2818570    281883
fault: fsync failure                                       702812    182618
fault: host crashed                                        415894    134859
fault: host paused                                         563209    162513
fault: image file lost                                      38815     24237
fault: node crashed                                        409342    134392
fault: node lost power                                     411767    134860
fault: node paused                                         565761    162360
fault: one-way partition                                  4320892    444453
fault: page cache evicted                                  409124    134726
fault: partition of a host                               17684785    415818
fault: partition of a node                                1177843    232761
fault: power loss at a disk operation                      704244    182840
fault: space limited                                       406572    134539
fault: space limited on all nodes                          238361     93383
flusher: chunk sealed                                     6303070    263592
flusher: commits merged                                    262354     81204
flusher: large commit added                               3731154    299903
flusher: probe sent                                       5332680    616130
flusher: record resent                                   29085736    999935
host: commit refused for backlog                          8853803    120935
host: database deleted                                    1378340    378382
host: export found no durable head                         107989     20579
host: export verified                                     8942214   1000000
host: import found a database                              995292    291583
host: local file reused                                    861461    456771
host: open completed                                     21313803   1000000
host: open found no database                              2733569    509107
host: open had a stale epoch                              6469598    507812
host: open timed out                                      5141324    320909
host: ownership confirmed                                 1903792    332308
host: read failed                                           82833     44359
host: read verified                                      20922208   1000000
host: tickets resolved                                   26000578   1000000
image: compacted                                           542495     82678
image: copies replaced in a snapshot                       319645    170342
image: created                                            9247723    962272
image: incomplete file removed                              24703     14467
image: layer appended                                    28252874    869238
image: pieces collapsed on a whole page                   7002536    310195
log: change skipped after a WAL gap                         15023      3845
manifest: copy missing or damaged                        14721250   1000000
membership: copy complete                                 2705828    459994
membership: map adopted                                  29311103    459994
membership: rejoined with retired logs                     694899    165373
membership: restart repeated in a later epoch             7059964    459118
membership: retired shard deleted                         1617691    459994
membership: shard left                                    3653971    459994
membership: summary of a recovering member ignored        1867542    309668
membership: summary of an old incarnation ignored           11047      9887
network: frame delayed                                  102367584    496156
network: frame dropped by a partition                   134862262   1000000
network: frame duplicated                                43939486    488376
network: frame lost                                      47520377    398465
network: frame reordered                                 99001128    498403
node: WAL write failed                                     993328     97656
node: damaged image detected                               124610     62428
node: map deferred by overload                             234101     40972
node: record refused for disk space                        673336     52217
open: replicas disagree on existence                       513137    200824
open: retried delete found a newer database                317648     81593
open: retried with a higher generation                   85281900    987274
open: start record timed out                                 3002      2679
operator: damaged disks replaced                              123       123
operator: loss accepted                                    220152     12856
process: ended during a WAL write                          376082    168436
process: ended during a job                                422232    170792
process: ended during recovery                              27155     22942
process: recovery failed                                   142399     22626
process: request deferred by overload                    39840298    168842
quorum: vote of an old incarnation excluded               4789212    336666
quorum: vote of another epoch ignored                     2012420    271660
read: moved to another replica                            1055528    304647
recovery: lost state detected                              110272     75433
replica: conflicting tail replaced                        1456804    449300
replica: delete copied without its history                 287168    139560
replica: duplicate acknowledged                          10735641    733562
replica: gap                                             45402233    999961
replica: previous owner notified                         80894084   1000000
replica: read refused for its head                         354207    179276
replica: read served at a later base                        80266     54174
replica: request of a later epoch                         2050689    237786
replica: request of an earlier epoch                     35411660    459994
replica: request refused during a restart                90767582    963284
replica: request refused during catch-up                 11569566    450527
replica: stale generation refused                       243553919    992332
restart: lagging log found by comparison                  4838681    733725
restart: log below its required rank                      6087105    942906
restart: rollback detected                                3510688    365076
restart: shard recovered                                 18398609   1000000
restart: two members lost state                            469653     13342
session: durability timeout                                200204     83262
session: fenced                                         106724078   1000000
session: moved to a later epoch                          15035545    459994
wal: extension of no head skipped                           27345      5829
wal: segment recycled                                   190724969    916247
wal: torn or damaged frame skipped                          23065     17283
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
