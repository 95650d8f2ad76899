# One million seeds

`cargo run --profile simulation -p pagegate-simulation -- --count 1000000`

| Commit | Result |
|---|---|
| ad09e87 | Seed 673876 failed: restarts grew a full WAL past its bound (bug 8 in [simulation.md](simulation.md)). |
| 4de2dcc | Seed 245440 failed: the parts of two transfers were mixed (bug 9). A change to the system changes most seeds' schedules. |
| e501b98 | No failure in 3,035 simulated hours, which took 421 s on 32 shared cores. |

A new bug appeared in each of the first two millions, so rarer ones may remain. The last run reached each fault and branch this often,
and in this many seeds:

```text
fault or branch                                             count     seeds
catch-up: buffered record appended                        8644507    695948
catch-up: copy brought nothing                            3887387    750930
catch-up: copy deferred for disk space                     220410     30420
catch-up: copy timed out                                  1591690    631452
catch-up: damaged pages replaced                           109436     59738
catch-up: full snapshot installed                         3845501    684778
catch-up: paced copy started                              4437736    678123
catch-up: partial snapshot installed                      2319470    633961
catch-up: record installed                               46599961    999998
catch-up: transfer no longer applies                            3         3
checkpoint: completed                                   120157913   1000000
checkpoint: deleted log forgotten                         1816192    459994
checkpoint: image write failed                              69474     33749
checkpoint: log deferred                                     2978       242
client: every node asked for its map                     12813710    862913
client: map adopted                                       9096159    459994
controller: replacement aborted                           1080748    248977
controller: replacement begun                             3171802    459994
controller: replacement completed                         2091054    459994
disk: creation failed for space                            582244     80186
disk: directory fsync failed                               170280     88930
disk: file fsync failed                                    271683    118282
disk: unsynced block lost                                  123957     74672
disk: unsynced directory change lost                       394105    204649
disk: write failed for space                               750079     89492
fault: WAL stalled                                         411744    134744
fault: all nodes crashed                                   238390     93752
fault: all nodes lost power                                412956    135175
fault: bit flipped in an image                             132045     53761
fault: bit flipped in both manifests                       134015     74755
fault: bit flipped in one manifest                         139303     75445
fault: bit flipped in the WAL                              240391    112562
fault: checkpoint stalled                                  413087    134804
fault: connection closed                                   706143    182850
fault: crash at a disk operation                           708918    183521
fault: disk declared intact                                477680     96693
fault: disk rolled back                                   2254323    218022
fault: disk wiped                                         2789530    281493
fault: fsync failure                                       702282    182729
fault: host crashed                                        415440    134983
fault: host paused                                         564240    162306
fault: image file lost                                      38681     24121
fault: node crashed                                        409896    134310
fault: node lost power                                     411324    134806
fault: node paused                                         564924    162176
fault: one-way partition                                  4323081    444576
fault: page cache evicted                                  409733    134797
fault: partition of a host                               17674351    415994
fault: partition of a node                                1178854    232875
fault: power loss at a disk operation                      703874    182233
fault: space limited                                       406868    134560
fault: space limited on all nodes                          239057     93457
flusher: chunk sealed                                     6717937    271114
flusher: commits merged                                    389153    120122
flusher: large commit added                                512228    115757
flusher: probe sent                                       5316130    615990
flusher: record resent                                   27420018    999932
host: commit refused for backlog                          8639571    116948
host: database deleted                                    1376909    378145
host: export verified                                     9077827   1000000
host: import found a database                              991423    291261
host: local file reused                                    863072    457085
host: open completed                                     21312844   1000000
host: open found no database                              2733049    509292
host: open had a stale epoch                              6509697    507498
host: open timed out                                      5132439    320835
host: ownership confirmed                                 1899279    332064
host: read failed                                           81906     44138
host: read verified                                      20919050   1000000
host: tickets resolved                                   24362616   1000000
image: compacted                                           933499    102287
image: created                                            9213523    961660
image: incomplete file removed                              24930     14811
image: layer appended                                    27147258    867656
log: change skipped after a WAL gap                         34293      5912
manifest: copy missing or damaged                        14697174   1000000
membership: copy complete                                 2707571    459994
membership: map adopted                                  29309260    459994
membership: rejoined with retired logs                     698708    166269
membership: restart repeated in a later epoch             7058417    459106
membership: retired shard deleted                         1617591    459994
membership: shard left                                    3656381    459994
membership: summary of a recovering member ignored        1866342    309515
membership: summary of an old incarnation ignored           10927      9844
network: frame delayed                                  100939701    496166
network: frame dropped by a partition                   134676108   1000000
network: frame duplicated                                43403029    488446
network: frame lost                                      46734700    398500
network: frame reordered                                 94689435    498404
node: WAL write failed                                     992195     97929
node: damaged image detected                               122401     61607
node: map deferred by overload                             234680     40581
node: record refused for disk space                        642440     52309
open: replicas disagree on existence                       509577    200013
open: retried delete found a newer database                321099     81455
open: retried with a higher generation                   85330825    987123
open: start record timed out                                 2955      2655
operator: damaged disks replaced                              118       118
operator: loss accepted                                    223140     12952
process: ended during a WAL write                          375115    168328
process: ended during a job                                422362    170743
process: ended during recovery                              27307     23006
process: recovery failed                                   159781     22482
process: request deferred by overload                    39289127    168176
quorum: vote of an old incarnation excluded               3396555    334480
quorum: vote of another epoch ignored                     1984218    270590
read: moved to another replica                            1028917    304329
recovery: lost state detected                              110042     75360
replica: conflicting tail replaced                        1455938    449153
replica: delete copied without its history                 259455    134242
replica: duplicate acknowledged                           9822424    732942
replica: gap                                             42235480    999960
replica: previous owner notified                         80848043   1000000
replica: read refused for its head                         346656    178470
replica: read served at a later base                        78502     53299
replica: request of a later epoch                         2041246    236910
replica: request of an earlier epoch                     35055944    459994
replica: request refused during a restart                90358376    963304
replica: request refused during catch-up                 11334467    449169
replica: stale generation refused                       243423428    992261
restart: lagging log found by comparison                  4805262    732686
restart: log below its required rank                      6056653    942823
restart: rollback detected                                3481421    365170
restart: shard recovered                                 18357860   1000000
restart: two members lost state                            484597     13450
session: durability timeout                                199601     83088
session: fenced                                         106815045   1000000
session: moved to a later epoch                          15049964    459994
wal: segment recycled                                   189338804    915952
wal: torn or damaged frame skipped                          23355     17400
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
