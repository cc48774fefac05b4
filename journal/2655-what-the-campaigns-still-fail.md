# What the campaigns still fail (open)

> Bug, [testing](areas/testing.md).

**Found by** tracing `CampaignTest`, to learn why CI had once seen 283 of 284 calls succeed. Three runs passed. They had seven failed calls, all around a lost majority and so excused, and we had a trace of five.
At least three of those five lost a shared log after their plans, on cold nodes where one more run and its commit took seconds. Whether CI's call went that way is not known.

**Cause,** by reading. A retry reserves its keys, but not when it takes a place in a line of appends. And a call may lose three places, and then a turn, before it reserves anything, however long each of those took.

**Tried, and undone.** A retry, or a call that had used a quarter of its time, took no place in a line and reserved its keys. Three cases of `SlowCommitsSimulationTest` with 0.5 s a commit then failed calls where none had.
We think that the reservations' own commits lengthened every turn. Keeping only retries out of lines was not tried by itself, since the simulator has no real line to judge it by.

## The campaigns

All had [one deadline](2651-one-deadline-for-a-call.md) and [the new rule of acceptance](2652-a-late-report-got-a-queueing-call-accepted.md).

| `CampaignTest` on | Succeeded, with a majority | Slowest outcome |
|---|---|---|
| Three cores | 367 of 367 | 25.1 s |
| Three cores, shared with other clusters | 385 of 385 | 24.7 s |
| Two cores, where [four earlier runs](2365-a-starved-shard-failed-calls-early.md) each failed 12 to 23 calls | 844 of 844 | 23.3 s |

`./driftwood chaos --minutes 4` ran three times, with seven nodes on five cores that builds and simulations used too. None passed, and none lost data or gave a wrong answer. The last two had the change that was then undone.

| Seed and options | Code | Slowest outcome | Broken |
|---|---|---|---|
| 26501 | Before | 131.5 s | ANSWER, ISOLATED, EXPLICIT, BOUNDED and PROGRESS. Resends grew to over 1,000 requests a second, and the cluster never settled. That load was not tried again |
| 26502, `--rate 20` | After | 26.9 s | PROGRESS, with 2,562 of 2,579. Most failures came in the minute after all nodes were killed, and the three that we read needed a lock or a shared log |
| 26503, `--rate 20 --faults two_slow_disks` | After | 25.4 s | ISOLATED, with 97.6% and 97.3% on time. That was not traced |
