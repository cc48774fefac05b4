# An outside check of jobs, streams and opened renditions

> Decision, [testing](areas/testing.md).

## The problem

The features below had been tested only by their authors. Somebody who wrote none of them listed their promises, used them on real nodes through HTTP, S3 and the
command line, and judged the replies against that list. That found nine faults, of which eight are mended. None lost a saved write.

## The promises

| Feature | What it promises |
|---|---|
| Jobs | One invocation for each object that was there, even if it is overwritten, and none for a later one. Pause, change and retry keep that. No more rights than its key, whoever changes it |
| Triggers | One event for each write and each delete that removes an object, in order. Suffixes in either case. `existing` leaves no gap. No output outlives its source |
| Notices | At least one for each outcome and none without one, signed, under a stable id. Only listed hosts, and no redirects. A dead receiver holds up no other |
| Failures | Each is listed once, also after a restart, and a key sees only its own |
| Functions' versions | A rollback reaches every node, and keeps renditions and their ETags. A key deploys only under its prefix and within its grants |
| Presets | A public one shows its rendition of its prefix and nothing else. The query changes nothing. A change reaches every node |
| imgproxy | A site's URLs keep working. A changed or expired one does not. Only mapped sources, and a missing option is named |
| HLS | Every frame, and sound without gaps. Links have the playlist's key, expiry and version |
| Opened renditions | The same bytes whatever is kept. Never stale. No rights gained. Derived once. Made again if damaged or on a dead node, without waiting for it. Gone a minute after the source |
| Several disks | A lost disk loses nothing, and its files are fetched again. A full one is passed over |
| The owner's secret | Both secrets work through two rounds of restarts. The old one, its keys and their URLs end at the stated time |

## What was found on 95771f2f

| Fault | Tried again |
|---|---|
| **A clip whose first frame is not at zero had a wrong length.** 11 s of Matroska that began at 100 s were streamed as 111 s, and `preview` gave the last frame for a time past the end | Right on 898d6440. Sound from before the first frame is still left out: 4.5 s in one clip |
| **The last segment of MPEG-PS with MP2 sound got 422,** in 4 files of 4 | Right on 898d6440 |
| **`preview` gave a neighbouring frame of MPEG-1** for 5 times of 14, and `stream` kept 176 frames of 276 | Right on 898d6440 |
| **A rendition's file that held another's intact bytes was served,** so thumbnails showed another photo from then on. Its checksums did not cover its name | Made again on 29346731 |
| **A playlist that was signed with the previous secret got links under the new one,** which outlived `auth.previous_until` | 403 on 9fb9df49 |
| **The owner could give a key's job a function that the key may not invoke,** and it ran | Refused on 9fb9df49 |
| An imgproxy source on the web kept its escapes and its query, so `my%20cat.jpg` and `cat.jpg?v=2` got 404 | Served on 9fb9df49 |
| An imgproxy expiry of twenty digits got 500 | Served on 9fb9df49 |
| With a rendition's owner paused or cut off, the slowest opener took 5.4 and 5.8 s, against 0.3 s if it was killed | **Open** |

## What was tried

| Run | Commit | What was done | Result |
|---|---|---|---|
| Events, seed 7301 | 95771f2f | Two jobs and two triggers over 1,520 objects, half of them versioned. 1,269 writes and deletes, 671 async calls, 5,000 notices to a receiver that refused 2%, and 1,016 reads of renditions. 4 kills, 2 splits and a pause | Held |
| Events, 7302 | 95771f2f | The same with 1,868, 933, 5,174 and 954. 4 kills, 3 splits, a pause, and twice all nodes killed | Held |
| Rights | 95771f2f, ddef4dc8, 9fb9df49 | Weak and strong keys on the same opened renditions, in turn and at once. Deployments, rollbacks, others' jobs and failures, and bad input | Held. A key may list the versions of a function that it may invoke |
| Pictures | The same three | 400 random sets of options through the intermediate and directly, 22 extreme ones, 24 altered URLs of presets, about 55 of imgproxy, and 10 changed links | The 372 valid sets agreed in size, and in pixels within 1% on average. The job's and imgproxy's faults. The second run stopped early, since its script had not made a bucket |
| Streams | 95771f2f, 898d6440 | 45 files in which each frame shows its number and the sound beeps: codecs, containers, edits, gaps, open groups and frame rates | The three faults of clips. FLV, WMV, a truncated file and one without video were refused |
| Opened renditions | 95771f2f | 32 calls on 8 photos. Files cut, flipped, removed and swapped. A pause, a cut and a kill. Then the sources went | Each was derived once, and its files went after 33 s. The swapped file, and the wait |
| Deletes and receivers | 95771f2f | Markers, deletes by id, expiry and an awkward name. Receivers that hang, drip, refuse or redirect | Held. Others' notices took under a second |
| Disks | 95771f2f, 9fb9df49 | Three nodes of three tmpfs each, under load: unmounted, read-only, swapped, removed, named twice, and killed in a repair. Filling one worked only in the second run | All 1,381 and 1,424 objects were right. A folder that was put back to an older copy under a running node lacked 11 files for 90 s, until a restart. The count for a disk inside `objects/` is void, since the script did not look there |
| The secret | 95771f2f, 9fb9df49 | Tokens, both signature versions, forms, renditions and a trigger, at each node and step | The links' fault. Notices' secrets change with no overlap |

Wrong guesses: that a weak key could join a strong key's computation and get its bytes or its error, that `signed=` could drop an expiry, and that a region in pixels would be misplaced in an intermediate.

Not tried: jobs and notices across a cut, pausing a job, and a receiver that is wholly down, since neither seed drew those. Nor a silent disk, a failed sync, the quota of renditions, a real player, smart crops or placeholders.

## The outside checker

It runs seven nodes, here on four cores of a busy host. No run was repeated. P32 allows 0.1% of accepted invocations to fail while their shards have a majority.

| Scenario | Seed | Commit | Broken | Cores busy | Host's load, before and after |
|---|---|---|---|---|---|
| `kills` | 7200 | ddef4dc8 | P32: 6 of 1782 | 94% | 35, 47 |
| `pauses` | 7201 | ddef4dc8 | Nothing | 87% | 47, 57 |
| `empty_disk` | 7202 | ddef4dc8 | Nothing | 92% | 57, 82 |
| `splits` | 7203 | ddef4dc8 | Nothing | 97% | 82, 66 |
| `mixed` | 7204 | 29346731 | P32: 4 of 1388 | 91% | 97, 47 |
| `overload` | 7205 | 29346731 | P32: 30 of 535 | 92% | 47, 60 |
| `pauses` | 7206 | 29346731 | Nothing | 76% | 60, 31 |
| `kills` | 7207 | 29346731 | P32: 25 of 1623 | 98% | 31, 59 |
| `splits` | 7208 | 29346731 | P32: 7 of 2000 | 95% | 47, 92 |
| `restart_all` | 7209 | 29346731 | P32: 4 of 691 | 92% | 59, 80 |
| `recent_disk` | 7210 | 29346731 | Nothing | 91% | 92, 85 |
| `cuts` | 7211 | 29346731 | P32: 11 of 1825 | 91% | 80, 83 |
| `old_disk` | 7212 | 29346731 | P32: 2 of 439 | 90% | 85, 74 |
| `empty_disk` | 7213 | 29346731 | Nothing | 91% | 83, 83 |
| `slow_disk` | 7214 | 29346731 | P2: 5 times | 90% | 74, 90 |
| `reshape` | 7215 | 29346731 | P32: 8 of 2145 | 94% | 83, 90 |
| `catalog` | 7216 | 29346731 | P32: 2 of 780 | 89% | 90, 87 |
| `slow_disk` | 7217 | 05170b4c | P2: 3 times | 95% | 89, 219 |
| `repeated_outages` | 7218 | 05170b4c | P32: 2 of 600 | 93% | 87, 219 |
| `transfers` | 7219 | 05170b4c | Nothing | 98% | 219, 210 |
| `rot` | 7220 | 05170b4c | Nothing | 96% | 219, 189 |
| `long_absence` | 7221 | 05170b4c | Nothing | 96% | 189, 173 |
| `restart_two_down` | 7222 | 05170b4c | Nothing | 98% | 173, 164 |
| `kills` | 7250 | 05170b4c | Nothing | 97% | 95, 202 |
| `overload` | 7251 | 05170b4c | Nothing | 98% | 202, 185 |
| `mixed` | 7252 | 05170b4c | Nothing | 97% | 185, 180 |
| `splits` | 7253 | 05170b4c | Nothing | 98% | 180, 198 |

05170b4c is a build from before a rebase: e7dd6233 without backups in parts, and without the change to a lone node's clock. The earlier commits lack its new acceptance of contended calls.
P2 is the 30 s to an outcome. In 7214 the longest wait was 43.6 s, with two slow disks. A scenario that is not in the table did not run.
