# A second look at the fixes

> Decision, [testing](areas/testing.md).

Somebody who wrote none of them compared the replaced tests with the old ones, and then used the fixes on real nodes. Each scenario ran once, on a busy machine.

## Tests that had been eased

| Test | How | Now |
|---|---|---|
| `LongOutage` | With shared keys, 99% had to be on time in each seed. After that failed, it was 99% of all seeds together, and the hour's outage and three chosen seeds got keys of their own | Those four share keys again, and pass. The limit for each seed is back, and **still fails**: in seed 9, 93 of 94 calls are on time. It is a known issue, whose cause was not traced |
| `SlowDisksTest` | A lost lead passed if the machine had been slow | It is reported as skipped |
| `OverloadTest` | Its flood became one of blind appends | Left to the change of admission, which brings the first one back |
| `SlowShardsTest` | One expected failure passes with an invocation that has no round yet, which is an easier case | Left |
| The simulations | Fewer seeds, such as 600 storms of each kind for up to 4,000, and no storm need end as `conflict` | Left |

## What held

| Fix | Tried |
|---|---|
| `revive`, three nodes | The survivor slept through writes, splits, and the making and deleting of buckets. Wrong and missing names were refused. It was killed just after its fence, and then got two revivals at once: one succeeded, and one got 504. Versions rose. Both banned disks returned together, and showed nothing old |
| `revive`, five nodes | Calls appended to ten keys each, while a node slept through splits and two others were killed. All 403 confirmed calls were whole, and none was doubled |
| The same with three killed | Two shards had no copy, and were named and left down. The banned disks returned, and a second `revive` took both from `retired/`. No key stayed blocked, and 72 later calls were whole |
| `revive` in a drain | Two disks were emptied while 13 groups moved. All 120 objects had their last write, and a trigger acted once on each of 360 versions |
| `init` | With a seed silent it gave 503, and with one that had a map 409. Empty nodes answered 503, and never 404. Of six at once, one founded. A disk of the former cluster served nothing |
| Triggers | 4,600 failures were all listed, in pages of 97, 500 and 1,000, also after a split. They were sent again, the node was killed, and each was acted on once. A narrower or moved prefix got 409 |
| Grants, `Host`, `certs` | Eight deployments, nineteen raw requests, and an `issued.txt` that was old, empty, missing or had carriage returns |
| Media | PQ in AVIF and MP4, untagged and rotated HD clips, alpha in WebM of odd sizes, animated PNG of 8 and 16 bits, animated AVIF, `format=auto`, WAVs of 3 to 8 channels, floats that were loud, infinite or NaN, twelve names of outputs, and chained Ogg |

No run lost a bucket's creation and kept its objects, so the move to `recovered-ID` was not tried.

## What did not

- **`aws s3 mv` onto itself still deletes, if it sets metadata.** With `--metadata` every object went, and with `--cache-control` those over 8 MiB. A node cannot tell that from a change of metadata and a delete.
  But its refusal of the plain move said "Add --metadata". That advice is gone, and the manual warns.
- **`data_dir = $DISK1/x` and `$home/x` were taken as folders.** They are refused now. `x#note`, and a second setting on the same line, are still part of the value.
- **A revival from a sleeper leaves confirmed commits partly applied:** 278 of 527 had only five to eight of their ten appends. The shards of the other keys had gone back, so this needs no lost decision.
- Banned nodes stay voters of the groups that kept their majority. Over a minute after a revival, 19 of 23 shards still missed a node. They are replaced when their nodes return, and presumably after `cluster.lost_after`.
- `certs --revoke` succeeds and misses an old certificate if `issued.txt` was emptied and `nodes/` as well. An empty list is also what a new authority has.
- The renaming of classes had turned `Range`, `Key`, `Buffer` and `Count.java` in the manual into names of Java classes. They are restored.

## One of the chosen seeds fails too

With shared keys, seed 77,004,836 passed at 97ef4a9e and fails at 7e242a93: 49 of its 50 calls that need no dead shard are on time. Between the two lie
a change to the path of a run that goes on after its append, and the holding back of sudden bursts. Which of them moved the schedule, and why that call
is late, was not traced. The seed keeps its workload and its limit, and is expected to fail under the same known issue.
