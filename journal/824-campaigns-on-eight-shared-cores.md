# Campaigns still break promises of time on eight shared cores (open)

> Bug, [testing](areas/testing.md).

## How it showed

Each row is one run of `./driftwood chaos`, on eight cores of a host whose other 24 were busy, with the nodes' disks in memory. The default load kept those cores nearly full, so most calls were excused from ISOLATED.
**No run that reached its audit lost data or gave a wrong answer.**

| Seed and options | Code | Broken |
|---|---|---|
| 10002, the eight new faults, `--rate 25 --minutes 7` | 1f480dd2 | ISOLATED, by 63 calls while rebooted nodes waited for their witnesses |
| 526 | 1f480dd2 | ANSWER 4 times, FINISHED 37, EXPLICIT 26, ISOLATED and PROGRESS, after a power cut |
| | With 511 and 820 to 823 | None |
| 10003, `--traffic triggers` | 1f480dd2 | Overloaded, and not settled 150 s after the faults. We stopped it |
| The same, `--rate 20 --minutes 4` | 1f480dd2 | ANSWER 9 times |
| | 9c91f835 | ANSWER 5 times, all by triggers |
| 514, `--storage 9` | With 820 | ANSWER 3 times, FINISHED 48, PROGRESS and BOUNDED |
| | 9c91f835 | ANSWER 3 times, FINISHED 25 and PROGRESS |
| 9149, `--faults slow_disk,stalled_disk --minutes 3` | With 511, 820 and 821 | ISOLATED, by 8 of 412 calls between faults |
| 9124, `--faults starve` | 9c91f835 | ANSWER 28 times, and ISOLATED with 96.9% between faults |
| 6013, `--faults churn --rate 200` | 9c91f835 | None, but ISOLATED judged no call |
| 10011 | 9c91f835 | FINISHED 6 times |
| 10012 | 9c91f835 | ANSWER 10 times, and ISOLATED twice |

Seeds 6014 and 9113, and eight more new ones, were not run.

## Cause

- **10002:** only 6 of 24 shards had no holder away. The rest [had to wait](158-what-cannot-be-told-apart.md), and the catalog could not be read, so even those six refused calls.
- **10003:** no shard fell silent any more. But one on two slow disks [counted as starved](571-a-saturated-shard-took-new-calls.md), so triggered invocations that needed it failed after 8 s, and their work was done only after the fault.
- **514:** ten [cold nodes](509-cold-nodes-end-invocations-late.md) on eight cores. The second run was not traced further.
- **9149:** the late calls that we looked at came within a second of a stall's end, while the invocations that had waited were run again.
- **9124:** the late outcomes that the timeline names fell under [0.06 of a core](510-starved-nodes-end-invocations-late.md). Between faults, calls with several writes took 1 to 2 s in bursts, while replicas were being moved.
- **10011:** four of the six [waited for a lock](580-new-calls-competed-with-those-from-before-a-restart.md) on cold nodes. Each try of `mkdir` lists every shard, although the folder's marker alone would show that it exists. The other two were not traced.
- **10012:** two slow disks, 16 s after all nodes had restarted. The ending that began after 18 s was late. The late calls came while the cores were 96% busy or more.

## Fix

See [511](511-calls-wait-while-a-lead-moves.md), [820](820-refusals-kept-cold-nodes-from-electing.md), [821](821-slow-disks-lost-their-leaders.md), [822](822-cold-nodes-accepted-more-than-they-could-finish.md) and
[823](823-a-mended-log-was-logged-as-an-error.md). What is left has none. Nor do these runs show that the rehearsal helps on crowded cores: hand-overs that timed out went from 18 of 121 to 10 of 146 with seed 526, but from 23 of 195 to 39 of 193 with seed 514.

## Test

The known issues that these entries describe have theirs. The late triggers [got one later](656-stalled-disks-did-not-count-as-an-outage.md). The late calls of seeds 9149, 9124 and 10012 have none of their own.

## Cost

None.
