# What the campaigns found

> Decision, [testing](areas/testing.md). What did the fault campaigns find? Every bug, and every campaign that was run.

No history that was checked has shown a lost write, a repeated write or a stale read. One download had a wrong bit. One bug
destroyed a cluster, five left a node or a shard stuck for good, and the rest cost time or failed work that should have succeeded.

| Seed | What happened | Cause | Regression test |
|---|---|---|---|
| 2 to 4 | With one disk nearly full, accepted invocations failed as `disk_full` | An upload had to be spooled on the node that took it | `FullDiskTest` |
| 3 | A put without a majority got its error after 14 s | Each step had a deadline of its own | `PatienceTest` |
| 6, 7 | After a power cut four of six nodes retired, and the cluster never served again | [A file's length was never synced](21-power-loss-on-one-host.md) | `RegisterTest` |
| 12 | A node that met a flipped bit while applying an entry hung instead of rejoining | It could not close after that failure | `OldDisksTest` |
| 15 | Three shards never finished replacing an emptied disk | Their leader was deposed in the middle of a change of members | `InterruptedMovesTest` |
| 43 | A node that restarted under load never became ready | [Every carrier was held by a class's initialiser](31-carriers-can-all-be-held.md) | `SpareCarriersTest` |
| 1, 17, 31, 650 | Cold or starved nodes accepted work that they then finished late or failed | [Admission did not see the whole load](29-a-cold-node-on-too-little-cpu.md) | `WorkerPoolTest`; only partly mended |
| 31 | A get without a majority got its error after 14 s | The look-up and the first read each had a deadline of their own | `DownloadsTest` |
| 2041 | A shard refused every write for 93 s with all three replicas up, until its leader happened to be killed | Its successor died during a hand-over. Ratis 3.3.0 never ends one that fails at once | `ElectionsTest` |
| 3023 | Six shards lost their majority, and were revived by hand. The history showed no loss | A bit, flipped 30 s earlier in one table, was read 4 s after another node's old disk retired | `DamagedReplicasTest`: [damage now costs one replica](56-damage-costs-one-replica.md) |
| 3100 | A download had one wrong bit | The bit flipped while the request was under way, and [a file is checked before the kernel sends it](14-large-reads-are-checked-and-then-sent-by-the-kernel.md) | A download now sends the buffer that was checked |
| 41, 2041, 3111 | Under churn near capacity, outcomes were late and too many failed | Saturated nodes were slow to elect and to commit | Not mended; also 6012 to 6014, but not the five at e7a57af |
| 5002, 7015 | Outcomes took up to a minute | [Shards whose holders are starved of CPU stay without a leader](54-a-few-full-nodes-among-many.md) | `LagTest`, `TransportTest`; only partly mended |
| 6031, 6039 | A shard never finished replacing an old disk | Its leader found its own table damaged while it sent the state | `DamagedReplicasTest` |
| 6100 | A node stopped itself under loss and delay | Ratis did not close a replica that was being reopened | None that we know of; the same faults at e7a57af stopped no node |
| 6100 | One invocation met an unexpected error | A bug in the JDK's optimising compiler took away a lock | None; `jvm.options` turns that off |

**A load that missed its aim.** Gateways start a function before its acceptance only while resends are rare, and the load
resends about a quarter of what it sends. Counted at one gateway, 3 of 265 waiting sends started early, so campaigns had all
but ignored that path. Changing the load would have changed what every seed means. So there is a second one, `throngs`, under
which all 358 did.

**Four alarms were our own.** On nine machines, seeds 2110 and 2111 found four holders of a key, because the script that made
the faults was still splitting shards during the audit. In seed 3140 two rivals fitted a failure's one write equally well, and
the checker credited the one that had got 409; it now rules that one out. At ab960be two campaigns saw a key listed twice, because
the client did not escape a `+` in `start-after`. And a restarted node can log that it "has lost a
file" that was replaced minutes before and rightly collected, which no check takes for a loss, but an operator would.

**A fifth was probably ours too.** In seed 7018 a log ended with a line that no outcome listed. Its client had hung up, and its
gateway was cut off 240 ms after the send. The audit asked for it 53 s after the send and got 404. Three seconds later its home started an attempt,
which wrote once. The eighth retransmission of a TCP segment comes after about that long, and another node got a burst of equally old
messages in the same second. A 404 says nothing about a send that got no reply, so the audit now asks again after it has read the
objects. That invocation's outcome was never seen, and the history alone cannot tell this from a stale 404. Asking again
would let even a provably stale 404 pass, so an invocation's writes must now follow the last look-up that denied it.

**A blind spot.** ANSWER used to date an acceptance from the first reply that showed it. A send that waits its full 30 s and is
then told `pending` so started the clock 30 s late, and an outcome after 41 s passed in a run of 600 nodes. The clock now starts
2 s after such a send does. Every row up to 8b3c66e was judged by the old rule. Six of that commit's histories were judged again: no
verdict changed, and one had nine late outcomes where it had had six.

**Starving a node** with busy loops needs spare cores, and its strength depends on the host. A cgroup's quota has neither flaw. But a
whole cgroup weighs as much as one thread outside it, so in the first version the victims stayed slow after their cap was lifted.
Now every node gets one. A starved node excuses no late outcome, but work that needs it may fail.

**A wrong guess.** The first three long campaigns ran side by side on a host at a load of 200, and broke the checks of time.
It was tempting to blame the host and loosen those. They stayed as they were, later campaigns got eight cores each, and
seed 17 then showed that late outcomes after a restart were real.

**What a campaign cannot see.** `forgetful_majority` wakes the sleeping node after 12 to 16 s, which on a starved host can be
before the other two serve. [`forgotten_write`](996-a-sabotage-was-left-to-chance.md) waits for them. A campaign whose cluster is stuck takes many minutes, since the audit waits for each key.

## Every campaign

"Succeeded" is of the valid accepted invocations that had a majority all their life. "Longest" is from an invocation's first
send to its outcome, through outages, refusals and the client's own timeouts. The rows before a7b5919, and seed 24,
shared a busy host. The other campaigns of every kind had 40 clients a second, and six storage nodes in three racks, or for
most even seeds five in five. The campaigns that are named by a rate had six nodes of one core each, or five if they cut and paused. A
campaign that is listed twice ran on two machines, or twice on one.

| Commit | Seed | What | Calls | Faults | Longest | Succeeded | Broken |
|---|---|---|---|---|---|---|---|
| before 292c7d1 | 1 | kills and cuts | 4,630 | 3 | 15 s | 100% | |
| before 292c7d1 | 2 | all | 96,410 | 22 | 77 s | 99.96% | EXPLICIT |
| before 292c7d1 | 3 | all | 97,319 | 23 | 85 s | 98.96% | EXPLICIT, PROGRESS |
| before 292c7d1 | 4 | all | 68,528 | 18 | 46 s | 99.83% | PROGRESS |
| before 292c7d1 | 5 | churn | 16,211 | 24 | 7 s | 100% | |
| 292c7d1 | 6, 7 | all | | | | | stuck; stopped by hand |
| 292c7d1 | 1 | the test's, on two shared cores | 20,197 | 2 | 122 s | 71.75% | ANSWER, EXPLICIT, PROGRESS |
| 635c1ab | 8 | power loss | 8,242 | 8 | 17 s | 100% | |
| c5163d9 | 9 | all | 28,703 | 33 | 31 s | 100% | |
| a7b5919 | 1 | the test's, on two cores | 4,160 | 5 | 31 s | 100% | |
| a7b5919 | 11 | all | 49,873 | 43 | 42 s | 100% | |
| a7b5919 | 12 | all | 38,982 | 12 | 38 s | 100% | BOUNDED, ANSWER |
| a7b5919 | 13 | all | 56,011 | 41 | 43 s | 100% | |
| a7b5919 | 14 | all | 50,671 | 38 | 44 s | 100% | |
| a7b5919 | 15 | all | | 5 | | | stuck; stopped by hand |
| a7b5919 | 16 | all | 50,099 | 38 | 51 s | 100% | |
| a7b5919 | 17 | all | 68,733 | 33 | 69 s | 99.95% | ANSWER |
| a7b5919 | 18 | all | 43,016 | 40 | 33 s | 100% | |
| a7b5919 | 31 | overload, cuts and pauses | 180,652 | 14 | 85 s | 98.96% | ANSWER, EXPLICIT, PROGRESS |
| a7b5919 | 101 | nine machines | | 15 | | | history lost before it was checked |
| 0afa715 | 17 | all | 58,419 | 36 | 59 s | 99.87% | PROGRESS |
| 0afa715 | 21 | all, native engine | 36,839 | 38 | 31 s | 100% | |
| 0afa715 | 22 | all, native engine | 41,322 | 41 | 35 s | 100% | |
| 0afa715 | 23 | moves | 30,859 | 43 | 18 s | 100% | |
| 0afa715 | 31 | overload, cuts and pauses | 207,061 | 14 | 98 s | 98.74% | ANSWER, EXPLICIT, PROGRESS |
| 0afa715 | 32 | churn | 40,965 | 18 | 17 s | 100% | |
| 0afa715 | 102 | nine machines | 68,279 | 15 | 61 s | 100% | |
| 40d7c54 | 24 | kills and pauses | 3,823 | 6 | 12 s | 100% | |
| 55c4141 | 12 | all | 46,622 | 40 | 44 s | 100% | |
| 55c4141 | 15 | all | 39,712 | 41 | 39 s | 100% | |
| 55c4141 | 17 | all | 66,849 | 41 | 58 s | 99.90% | |
| 55c4141 | 31 | overload, cuts and pauses | 215,767 | 14 | 65 s | 99.25% | EXPLICIT, PROGRESS |
| 55c4141 | 33 | moves | 37,825 | 40 | 19 s | 100% | |
| 55c4141 | 34 | flipped logs | 16,947 | 16 | 18 s | 100% | |
| 55c4141 | 200 | 200 clients a second | 54,374 | flips only | 13 s | 100% | |
| 55c4141 | 300 | 300 a second | 97,109 | flips only | 13 s | 100% | |
| 55c4141 | 400 | 400 a second | 317,683 | flips only | 21 s | 100% | |
| 55c4141 | 500 | 500 a second | 599,353 | flips only | 43 s | 98.74% | PROGRESS |
| 55c4141 | 650 | 650 a second | 516,608 | flips only | 106 s | 89.31% | ANSWER, EXPLICIT, PROGRESS |
| bbb8f9b | 41 | churn at 200 a second | 325,432 | 42 | 30 s | 99.86% | PROGRESS |
| bbb8f9b | 42 | all, nearly idle | 4,113 | 39 | 17 s | 100% | |
| bbb8f9b | 43 | all, three storage nodes | | | | | stuck; stopped by hand |
| bbb8f9b | 44 | cuts, nearly idle | 7,498 | 38 | 20 s | 100% | |
| bbb8f9b | 45 | all | 61,094 | 45 | 39 s | 100% | |
| 1e4d270 | 31 | overload, cuts and pauses | 383,939 | 14 | 112 s | 97.55% | ANSWER, EXPLICIT, PROGRESS |
| 1e4d270 | 500 | 500 a second | 589,936 | flips only | 46 s | 98.45% | PROGRESS |
| 1e4d270 | 650 | 650 a second | 623,998 | flips only | 58 s | 94.35% | PROGRESS |
| 9ef4026 | 1 | the test's, on two cores | 4,168 | 7 | 20 s | 100% | |
| 9ef4026 | 41 | churn at 200 a second | 204,865 | 42 | 24 s | 100% | |
| 9ef4026 | 43 | all, three storage nodes | 55,148 | 46 | 35 s | 100% | |
| 9ef4026 | 103 | nine machines | 111,156 | 15 | 62 s | 100% | |
| 9ef4026 | 650 | 650 a second | 546,223 | 8 | 78 s | 98.85% | PROGRESS |
| 9ef4026 | 1011 | all | 61,689 | 54 | 43 s | 100% | |
| 9ef4026 | 1013 | all | 57,103 | 49 | 39 s | 100% | |
| 9ef4026 | 1040 | all | 54,218 | 49 | 46 s | 100% | |
| 9ef4026 | 1041 | all | 55,019 | 44 | 38 s | 100% | |
| 9ef4026 | 1042 | all | 69,083 | 56 | 36 s | 100% | |
| 9ef4026 | 1043 | all | 53,020 | 49 | 40 s | 100% | |
| 9ef4026 | 1044 | all | 58,687 | 57 | 35 s | 100% | |
| 9ef4026 | 1045 | all | 51,581 | 52 | 38 s | 100% | |
| 9ef4026 | 1046 | all | 50,607 | 42 | 34 s | 100% | |
| 9ef4026 | 1047 | all | 80,830 | 49 | 71 s | 100% | |
| 9ef4026 | 1048 | all | 51,932 | 48 | 32 s | 100% | |
| 9ef4026 | 1049 | all | 60,582 | 45 | 38 s | 100% | |
| 9ef4026 | 1050 | all | 56,722 | 50 | 40 s | 100% | |
| 9ef4026 | 1051 | all | 49,441 | 39 | 38 s | 100% | |
| 9ef4026 | 1052 | all | 57,347 | 49 | 29 s | 100% | |
| 9ef4026 | 1053 | all | 60,293 | 44 | 38 s | 100% | |
| 9ef4026 | 1054 | all | 64,611 | 43 | 45 s | 100% | |
| 9ef4026 | 1055 | all | 60,063 | 50 | 41 s | 100% | |
| 9ef4026 | 1056 | all | 48,894 | 43 | 34 s | 100% | |
| 9ef4026 | 1057 | all | 53,641 | 50 | 30 s | 100% | |
| 9ef4026 | 1058 | all | 47,225 | 49 | 51 s | 100% | |
| 9ef4026 | 1059 | all | 56,571 | 48 | 48 s | 100% | |
| 9ef4026 | 1060 | all | 73,141 | 49 | 50 s | 100% | |
| c234503 | 2041 | churn, 200 a second | 268,478 | 12 | 115 s | 94.46% | ANSWER, EXPLICIT, PROGRESS |
| c234503 | 41 | churn, 200 a second | 567,814 | 12 | 120 s | 97.47% | ANSWER, EXPLICIT, PROGRESS |
| c234503 | 2046 | churn, 140 a second | 89,451 | 12 | 42 s | 99.56% | ANSWER, PROGRESS |
| c234503 | 300 | flips only, 300 a second | 345,398 | 5 | 99 s | 99.84% | PROGRESS |
| e9102ea | 2001 | all, on five cores of a host at a load of 128 | 52,792 | 19 | 68 s | 99.12% | ANSWER, EXPLICIT, PROGRESS |
| a858198 to 885c4dc | 2003 to 2005, 2010 to 2013 | all, five of them throngs | | 195 |  | 100% | |
| 024cb9b | 250 | flips only, 250 a second | 59,575 | 7 | 22 s | 100% | |
| 024cb9b | 350 | flips only, 350 a second | 139,704 | 4 | 79 s | 100% | EXPLICIT |
| 024cb9b | 450 | flips only, 450 a second | 202,803 | 5 | 88 s | 100% | EXPLICIT |
| 024cb9b | 650 | flips only, 650 a second | 304,241 | 8 | 113 s | 100% | |
| 024cb9b | 31 | cuts and pauses, 600 a second | 193,209 | 14 | 85 s | 100% | EXPLICIT |
| 024cb9b | 2032 | throngs, cuts and pauses, 300 a second | 239,502 | 12 | 97 s | 100% | |
| 024cb9b | 2041 | churn, 200 a second | 173,152 | 18 | 101 s | 98.68% | ANSWER, PROGRESS |
| 024cb9b | 2042 | throngs, churn, 100 a second | 111,906 | 18 | 50 s | 99.55% | EXPLICIT, PROGRESS |
| 024cb9b | 2043 | power loss, cuts and old disks, 200 a second | 170,539 | 11 | 58 s | 99.98% | |
| 024cb9b | 2044 | cuts, pauses and kills, 1 a second | 1,132 | 22 | 12 s | 100% | |
| 024cb9b | 2045 | churn, 140 a second | 105,582 | 24 | 25 s | 100% | |
| 024cb9b | 2110 | nine machines, 60 a second | 61,320 | 16 | 64 s | 100% | a false alarm |
| 024cb9b | 2111 | nine machines, throngs, 60 a second | 111,281 | 16 | 62 s | 100% | a false alarm |
| 885c4dc | 2041 | churn, 200 a second | 225,890 | 18 | 121 s | 97.33% | ANSWER, EXPLICIT, PROGRESS |
| 885c4dc | 41 | churn, 200 a second | 77,493 | 24 | 12 s | 100% | |
| 885c4dc | 2046 | churn, 140 a second | 53,421 | 24 | 8 s | 100% | |
| 885c4dc | 300 | flips only, 300 a second | 80,569 | 12 | 11 s | 100% | |
| 3031b6a | 3000 to 3022 | all, odd seeds throngs | 1,866,354 | 1,022 | 66 s | 100% | |
| 3031b6a | 3023 | all, throngs, 40 a second | 332,212 | 21 | 151 s | 97.81% | ANSWER, BOUNDED, PROGRESS |
| 3031b6a | 3100 | flips only, 650 a second | 229,534 | 6 | 80 s | 100% | |
| 3031b6a | 3110 | flips only, 650 a second | 193,360 | 5 | 79 s | 100% | |
| 3031b6a | 3101 | churn, 195 a second | 213,840 | 36 | 23 s | 99.99% | |
| 3031b6a | 3111 | churn, 218 a second | 334,351 | 36 | 76 s | 99.34% | ANSWER, EXPLICIT, PROGRESS |
| 3031b6a | 41 | churn, 200 a second | 395,174 | 36 | 122 s | 99.16% | ANSWER, EXPLICIT, PROGRESS |
| 3031b6a | 31 | cuts and pauses, 600 a second | 182,085 | 14 | 122 s | 100% | |
| 3031b6a | 31 | cuts and pauses, 600 a second | 195,545 | 14 | 86 s | 100% | EXPLICIT |
| 3031b6a | 3131 | cuts and pauses, 600 a second | 195,890 | 12 | 114 s | 99.94% | |
| 3031b6a | 3132 | throngs, cuts and pauses, 300 a second | 274,686 | 9 | 120 s | 99.99% | EXPLICIT |
| 3031b6a | 3140 | power loss, cuts and old disks, 140 a second | 141,220 | 18 | 41 s | 100% | |
| 3031b6a | 3120 | cuts, pauses and kills, 1 a second | 379 | 27 | 15 s | 100% | |
| 3031b6a | 3200 | nine machines, 60 a second | 86,978 | 16 | 75 s | 100% | |
| 3031b6a | 3201 | nine machines, throngs, 60 a second | 112,122 | 16 | 86 s | 99.98% | |
| 9df5745 | 3000 to 3023 | all, odd seeds throngs | 2,012,732 | 1,076 | 58 s | 99.997% | EXPLICIT in 3021 |
| 9df5745 | 3100 | flips only, 650 a second | 226,037 | 6 | 78 s | 100% | SAVED |
| 9df5745 | 3110 | flips only, 650 a second | 213,192 | 5 | 76 s | 100% | |
| 9df5745 | 3101 | churn, 168 a second | 182,216 | 42 | 33 s | 99.99% | |
| 9df5745 | 3111 | churn, 168 a second | 176,730 | 36 | 28 s | 99.896% | PROGRESS |
| 9df5745 | 41 | churn, 200 a second | 345,964 | 24 | 74 s | 99.43% | ANSWER, EXPLICIT, PROGRESS |
| 9df5745 | 2041 | churn, 200 a second | 94,504 | 24 | 18 s | 100% | |
| 9df5745 | 2041 | churn, 200 a second | 111,015 | 24 | 27 s | 100% | |
| 9df5745 | 31 | cuts and pauses, 600 a second | 190,768 | 14 | 127 s | 100% | |
| 9df5745 | 31 | cuts and pauses, 600 a second | 197,206 | 14 | 106 s | 100% | EXPLICIT |
| 9df5745 | 3131 | cuts and pauses, 600 a second | 190,473 | 12 | 112 s | 100% | |
| 9df5745 | 3140 | power loss, cuts and old disks, 140 a second | 166,132 | 18 | 50 s | 100% | a false alarm |
| 9df5745 | 3300 | nine machines, 60 a second | 89,018 | 16 | 61 s | 100% | |
| 9df5745 | 3301 | nine machines, throngs, 60 a second | 119,981 | 16 | 64 s | 99.96% | |
| ab960be | 3100 | flips only, 650 a second | 355,903 | 16 | 51 s | 100% | a false alarm |
| ab960be | 31 | cuts and pauses, 600 a second | 172,702 | 14 | 72 s | 100% | a false alarm |
| ab960be | 3400 | throngs, flips only, 60 a second | 34,929 | 20 | 3 s | 100% | |
| ab960be | 3401 to 3403 | all, 3402 throngs | 77,320 | 59 | 32 s | 100% | |
| da733e8 | 5001 | starved nodes, 80 a second, 12 nodes on five cores, which were all swamped | 64,234 | 1 | 145 s | 100% | ANSWER, EXPLICIT |
| 2ca4c0b | 5002 | starved nodes | 41,114 | 2 | 67 s | 100% | ANSWER |
| 2780df3 | 5003 | all, transfers, on five cores | 27,906 | 15 | 64 s | 100% | EXPLICIT |
| ba9b643 | 5002, 5011 | starved nodes, 40 and 100 a second | 221,996 | 9 | 58 s | 100% | ANSWER in both |
| ba9b643 | 5012, 5013 | churn, 168 and 200 a second | 308,301 | 114 | 14 s | 100% | |
| ba9b643 | 5014, 5015, 5020 | damaged logs and disks; all, transfers; all, throngs | | 80 | 55 s | 100% | |
| ba9b643 | 5100 to 5102 | nine machines, three loads | 219,492 | 16 | 64 s | 100% | |
| db49dcc | 5002 | starved nodes, which the fault wrongly left slow | 101,995 | 1 | 149 s | 100% | ANSWER |
| b035667 | 5002 | starved nodes | 65,421 | 3 | 72 s | 100% | ANSWER |
| 1715e9f | 5030 | mildly starved nodes | 52,938 | 3 | 59 s | 100% | ANSWER |
| 18f2cfc | 5030 | mildly starved nodes | 35,055 | 3 | 41 s | 100% | ANSWER, once |
| 18f2cfc | 5002 | starved nodes | 58,017 | 2 | 71 s | 98.69% | ANSWER, PROGRESS |
| 18f2cfc | 5031 | viral, cuts, pauses and splits | 156,067 | 21 | 21 s | 100% | |
| 91583b1 | 5040 | all | 16,976 | 24 | 30 s | 100% | |
| 8b3c66e | 6019 to 6040, but for the next two | all, four loads | 1,633,106 | 956 | 51 s | 99.98% | PROGRESS in 6019 |
| 8b3c66e | 6031, 6039 | all | | | | | stuck; stopped by hand |
| 8b3c66e | 6010 to 6012 | churn, 168 a second | 549,084 | 126 | 33 s | 99.92%, 99.98%, 99.84% | PROGRESS in 6012 |
| 8b3c66e | 6013, 6014 | churn, 200 a second | 459,576 | 90 | 46 s | 99.53% twice | ANSWER and PROGRESS in both |
| 8b3c66e | 6015 | starved nodes | 91,576 | 6 | 62 s | 100% | ANSWER |
| 8b3c66e | 6016, 6017 | mildly starved nodes | 115,461 | 14 | 61 s | 100% | ANSWER in 6017 |
| 8b3c66e | 6018 | cuts and pauses, 600 a second | 207,378 | 10 | 120 s | 99.97% | |
| 8b3c66e | 6118 | flips only, 650 a second | 207,229 | 4 | 80 s | 100% | |
| 8b3c66e | 6100 | nine machines | 111,313 | 16 | 88 s | 99.23% | BOUNDED, and then ANSWER and PROGRESS |
| 8b3c66e | 6101, 6102 | nine machines, throngs and transfers | 177,930 | 16 | 64 s | 99.94% | |
| 641d1ad, ba9b643 | 6014 | churn, 200 a second, one after the other on a shared host, which was busier for the older | 408,001 | 48 | 26 s, 115 s | 99.93%, 97.94% | ANSWER, EXPLICIT and PROGRESS in the older |
| 1389d80 | 6050 | damaged logs and disks, throngs | 39,478 | 18 | 2 s | 100% | |
| e7a57af | 7019 to 7039 | all, four loads | 1,672,708 | 1,026 | 46 s | 100% | |
| e7a57af | 6031, 6039 | all | 147,203 | 93 | 42 s | 100% | |
| e7a57af | 7010 to 7012 | churn, 168 a second | 488,922 | 168 | 20 s | 99.999% | |
| e7a57af | 7013, 7014 | churn, 200 a second | 389,293 | 114 | 14 s | 100% | |
| e7a57af | 7015 | starved nodes | 90,319 | 6 | 57 s | 100% | ANSWER |
| e7a57af | 7016, 7017 | mildly starved nodes | 85,177 | 14 | 10 s | 100% | |
| e7a57af | 7018 | cuts and pauses, 600 a second | 193,356 | 13 | 33 s | 100% | ONCE and SAVED; we think a false alarm |
| e7a57af | 7118 | flips only, 650 a second | 168,848 | 7 | 32 s | 100% | |
| e7a57af | 7100 to 7102 | nine machines, three loads | 226,114 | 16 | 70 s | 100% | |
