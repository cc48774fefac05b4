# The round of long faults

> Decision, [testing](areas/testing.md). What did long faults find once the fixes were in? No wrong answer, and isolation holds for a rack or a shard. Cuts into halves and the end of a long outage are still misses.

[The extended checker](82-checking-what-a-fault-should-not-touch.md) judged each fix as it landed, and then the whole. Each campaign had a virtual
machine of eight cores. No campaign in this entry broke SAVED, ONCE, LINEARIZABLE, FRESH, ONE_OUTCOME, RIGHT_RESULT or REPLICATED, and no node died by itself. A seed repeats the
arrivals and the schedule, but not the nodes' ids, so two runs of a seed can lose different shards.

## While the fixes landed

| Commit | Campaign | Result |
|---|---|---|
| 00e8acb | Each of three racks; a slow disk, a stalled disk and a rack of six | Kept. The racks went from 54%, 0% and 0% on time to 100% |
| 00e8acb | A shard twice, and the map | ISOLATED twice, at 98.5%. Keys and buckets still lived in one shard each |
| 62c7ad9 | A rack for 10 minutes; a shard for 15; the map in six racks; four storage nodes; transfers; churn | Kept |
| 62c7ad9 | Throngs, seed 123 | ISOLATED, 292 of 298. Six calls met the burst of resends in the seconds when lost shards returned |
| 62c7ad9 | Separate machines | Kept, once we had corrected FINISHED, which had held 22 failures during an outage against a history that has no map |
| 7d1445e | Routed, seed 131 | ISOLATED three times and FINISHED once: findings 1 and 2 |
| 7d1445e | A shard and a rack; each rack and a shard with nodes declared lost after 30 s | Kept |
| 7d1445e | `starve` | ANSWER 62 times, with up to 61 s, and ISOLATED twice |
| 7d1445e | A shard for 20 minutes at 100 clients a second, seed 133 | FINISHED 251 times: finding 3. We deleted this history before we had read it |
| c498335 | `starve`, at 0.07 to 0.13 of a core | The longest outcome took 16 s. ISOLATED once, 543 of 562 |
| c498335 | Mixed; routed on nine storage nodes | Kept; ISOLATED, 0 of 7, by finding 1 |
| 72ece9e | Viral; a slow disk and each of six racks | Kept |
| 72ece9e | Routed at 600 clients a second on five nodes of one core, with cuts, pauses and kills | FINISHED 197 times, EXPLICIT 6 times with 12 to 15 s, and PROGRESS at 99.78%. This was not diagnosed, nor repeated |

## The last round

[2141](2141-the-checkers-rules-in-full.md#what-they-showed) has the figures for 53eeaba. These are its short-fault campaigns that failed, and what was run on the two later
commits. Those runs used the later Java code with the functions of 53eeaba.

| Commit | Campaign | Result |
|---|---|---|
| 53eeaba | Routed, seed 131 | ISOLATED at 0 of 61 in a cut into halves, and 354 of 369 in a flapping cut. FINISHED once |
| 53eeaba | Routed, seed 207; mixed, seed 209 | ISOLATED in flapping cuts: 313 of 320; 57 of 72 and 329 of 335 |
| 53eeaba | Throngs, seed 210 | ISOLATED, 707 of 757: finding 4 |
| 53eeaba | Viral, seed 217 | ISOLATED at 12 of 183 in a cut into halves |
| 53eeaba | A shard for 20 minutes, seed 133 | FINISHED 177 times: finding 3 |
| 53eeaba | A shard for 7 minutes on nodes of one core, seed 106 | Kept, with all 35,607 on time. The old nodes had 89% |
| 89e1772 | The same | FINISHED 4 times |
| 89e1772 | Routed, seed 131 | ISOLATED four times, by finding 1 and a flapping cut. FINISHED once |
| 89e1772 | A shard for 20 minutes, seed 133 | Kept, with 126,476 of 127,212 on time. It blocked only about half as many invocations as the two runs that failed, so it does not prove the fix |
| 89e1772 | Mixed, seed 221; throngs, seed 222 | Kept |
| a90c244 | Each of three racks for 90 s, seed 231 | Kept, with all 13,337 on time |
| a90c244 | Throngs, seed 210; mixed, seed 232; routed with partial cuts and old disks, seed 233 | Kept |

## The findings

1. **Three nodes lost at once silence the rest of a small cluster.** In a cut of six storage nodes into halves, each keeps two of its five witnesses, so shards that have
   their majority on one side stop too. This is [open](76-witnesses-are-the-voters-of-two-shards.md). We considered reporting such faults apart, and left the check as it is.
2. **Two outages of a home add up.** An invocation that had written was failed in the second in which its home returned. It now gets one last try, but a second outage can strike
   that try too, so the same seed still shows one failure.
3. **Suspended work falls due together.** When the shard returned, the homes began 1,750 attempts within 20 s, while the two returning nodes were starting on the same
   eight cores, and one that we traced was failed 6 s after its new attempt began. A home now suspends a quarter as many. That moves failures into the outage, where FINISHED allows them, and it has not ended the others.
4. **One node refused every call of one function for 65 s,** on an idle host, after a restart. Reading the code suggested that a single long quote was remembered, and that nothing could
   correct it while the function was refused. Quotes are now capped. We did not prove that this was the cause.

## What the checker still does not see

It does not record why a call was late, so the flapping cuts are not diagnosed. It restarts only compute nodes during an outage. It deletes no function or bucket, and runs without TLS.
On separate machines it has no map, so it excuses every shard while two racks are impaired. `scripts/sabotage.sh` was not run again in this round.
