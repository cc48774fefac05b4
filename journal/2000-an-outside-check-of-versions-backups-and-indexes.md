# An outside check of versions, backups and indexes

> Decision, [testing](areas/testing.md).

## The problem

Versioning, backups, completion without a copy and indexes had been tested only by their authors. Somebody who wrote none of them took the promises from their documents, and judged a
record of requests and replies against them. That found one loss and two leaks, all in backups. No fault lost a saved write or gave a wrong answer.

## What was found on 7755d9b4

| Fault | Cause | On ef3d3119 |
|---|---|---|
| **A backup succeeded without keys that had always existed,** in 4 of 5 runs. Their client put a version and deleted the one before by its id | A version that had gone between the listing and its look-up was dropped, and its key with it | 0 of 4 backups. The listing lacked a key 0 of 15 times, against 30 of 30 |
| **A key for one prefix could read the ETags, sizes, metadata and tags of any version in the bucket** | The backup's listing checked the right on `prefix`, and with `one_key` read `after` | 403 |
| **A second restore into a cluster in use** brought back a deleted object and a public policy that had been removed | The mark that lets a restore resume never ended | Refused, and nothing changed |
| Deleting the newer of two delete markers fires a trigger's `delete`, though no object goes | Not looked for | Not tried again |
| A repeated `undelete` copied one of 28 objects again | Probably since the copy of an object in parts has another ETag | Not tried again |

Reading the code suggested the first three, and none needs a fault. The first try for the loss showed nothing in three backups: its bucket had six keys, so the gap was too short. With 230 keys before them it showed at once.

## The new features under faults

Four nodes of 2 GiB. After each change a client compared the key's versions with a model, and read the current version and one other. After a third of them it also read a rendition or a listing.
The changes were puts, deletes, deletes by id, copies of old versions, uploads in parts, and functions' puts, appends, deletes and failures. Versioning was suspended and enabled meanwhile, and an index dropped and rebuilt.

| Run | Commit | What was done | Result |
|---|---|---|---|
| Model, seed 6201 | 7755d9b4 | Kills and splits | Void. The recorder crashed after each empty put, so three keys had an empty version that the model lacked |
| Model, 6202 | 7755d9b4 | 5 kills, 4 splits, two nodes paused; 781 changes, 240 listings of the indexed bucket | No loss or wrong answer. Four appends failed as `timed_out`, at a load average of 160 to 200 |
| Model, 6205 | ef3d3119 | 3 kills, 3 splits, 2 pauses; 2,049 changes, 132 such listings | Held |
| Backup and restore, 6203 | 7755d9b4 | Five backups, four of them beside 6202 and two killed. The restore was killed twice, and a node once | Each of 99 keys, with 301 versions, was in a state that it had had during the backup |
| Completions, 6204 and 6206 | Both | 48 and 96, beside those faults: against an abort, a replaced part, another list of parts, a condition and repeats | Held, also after appends and deletes by id |
| Lost disks | ef3d3119 | Three disks emptied in turn, and then the fourth node killed | 723 versions and 112 uploads' keys were as saved |
| `undelete` | 7755d9b4 | Back and forth, with 24 awkward names, metadata and tags | Every object was right |
| Rights | Both | Strangers under a public policy, and four keys: reads, copies, tags and deletes by id, and presigned URLs | Only the leak above |
| Indexes and expiry | 7755d9b4 | 40 markers removed after three minutes, 200 puts beside the pruner, uploads older than the index, expiry by date | Held |
| A backup in a bucket | Both | A restore with triggers, and a damaged file | No trigger fired, and the damage was named |

Not tried: cuts of the network beside these features, a restore under the old secret key, the expiry of noncurrent versions, uploads of more than two parts, and more than about 2,000 keys in an index.

## The outside checker

It runs seven nodes, here on four cores. A star marks a run that shared those cores with the clusters above or a build for much of its time. No run was repeated.

| Scenario | Seed | Commit | Broken | Cores busy | Host's load, before and after |
|---|---|---|---|---|---|
| `splits` * | 6101 | 7755d9b4 | P32: 76 of 3344 | 99% | 114, 121 |
| `kills` * | 6102 | 7755d9b4 | P32: 48 of 1676 | 98% | 121, 145 |
| `mixed` * | 6103 | 7755d9b4 | P32: 2 of 559 | 96% | 145, 221 |
| `restart_all` * | 6104 | 7755d9b4 | P32: 11 of 767 | 98% | 221, 101 |
| `old_disk` * | 6105 | 7755d9b4 | Nothing | 95% | 101, 57 |
| `recent_disk` | 6133 | dbd508df | Nothing | 80% | 143, 206 |
| `transfers` | 6106 | 7755d9b4 | Nothing | 98% | 57, 203 |
| `cuts` | 6131 | dbd508df | Nothing | 86% | 143, 209 |
| `empty_disk` | 6134 | dbd508df | P32: 2 of 402 | 83% | 206, 171 |
| `pauses` | 6107 | dbd508df | P32: 3 of 489 | 71% | 203, 151 |
| `rot` | 6132 | dbd508df | Nothing | Unknown | 209, 223 |
| `reshape` * | 6108 | ef3d3119 | P32: 63 of 1799 | 98% | 151, 193 |
| `catalog` * | 6109 | ef3d3119 | P32: 11 of 654 | 99% | 193, 97 |
| `island` | 6110 | 140fed35 | Nothing | 82% | 97, 94 |
| `repeated_outages` | 6111 | 140fed35 | Nothing | 94% | 94, 155 |
| `slow_disk` | 6112 | 140fed35 | Nothing | 85% | 155, 69 |
| `overload` | 6113 | 140fed35 | P32: 31 of 589 | 91% | 69, 95 |

The run of `rot` was moved to other cores near its end, which spoiled its count of busy time.

**P32 stays broken.** It says that 99.9% of accepted invocations succeed while their shards have a majority. The failures that we read were explicit, as `timed_out` or `conflict`.
Starvation can explain the starred runs, but hardly `pauses` and `empty_disk`. There, three calls waited for another commit whose shard was unavailable, and two lost to other writers for 20 s.
[Entry 1841](1841-a-call-that-queues-for-a-key-is-not-accepted.md) has more on calls that contend for keys.
