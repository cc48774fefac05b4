# Accepted calls timed out after a whole restart

> Bug, [load](areas/load.md).

## The trace

[An outside test](3821-an-outside-test-of-the-redesign.md) saw 42 of 709 accepted calls time out. That comes back when five nodes have 0.4 of a busy core each, with
`chaos --storage 4 --compute 1 --rate 12 --traffic mixed --faults power_loss_everywhere --minutes 2` and C1 alone. A call from before the restart has 22 s from the moment that its holders listen.

| Seconds after a node listens | |
|---|---|
| 3 | Its replicas are open |
| 8 to 12 | Every group has a leader |
| 12 to 14 | The first module is loaded, and the old calls are run again, all at once |
| 11 to 13 | It says that it is ready, and takes new calls too |
| 8 to 22 | It passes for starved, hands over its leads, and attempts are lost |

Two of those steps were our own doing.

- **Cold nodes passed for starved.** A peer in any condition but `WELL` counted as lagging 100 ms, so that swamped nodes could not excuse each other. After a whole restart all are `RETURNING` and lag 400 ms, and so each stood out from the rest.
  A node now compares itself with the current reports in the table of peers, in which returning ones count in full. The separate mean over replies is gone.
- **New calls competed with the old.** [The rule against that](580-new-calls-competed-with-those-from-before-a-restart.md) had gone with `SlowStart`. A node is now not ready while its homes have more old calls that can run than it has cores, for 30 s at most.

## The figures

Each group of rows ran side by side on seven cores, with one seed. The machine's load average was 100 to 190.

| Build | Accepted calls that failed | Later than 30 s | Times starved | Hand-overs |
|---|---|---|---|---|
| Neither | 59 of 827 | 29 | 9 | 30 |
| Old calls first | 63 of 761 | 7 | 10 | 45 |
| The same, and an election that never took place | 19 of 822 | 5 | 11 | 43 |
| | | | | |
| Neither | 113 of 757 | 1 | 15 | 21 |
| Lag by the table | 50 of 796, in four restarts | 0 | 10 | 33 |
| **Both** | **30 of 675** | **0** | 5 | 20 |

The second and third rows behaved alike, so a single run can be off by a factor of three. **The gain of old calls first is within that noise.** At 40 clients a second, three times what the nodes could serve, it gained nothing:
94 of 2,470 failed with it, and 102 of 2,469 without. Two outcomes were late in each, by the clients' look-ups, which went unanswered for half a minute.

## A wrong guess

That the groups idly waited out the long election timeout of a cold node. Commit 852748f0 had the voter with the longest log stand as soon as all three had started. It never stood in that campaign, nor on three nodes with two cores each,
which were ready after 6.6 to 7.3 s with it and 6.8 to 7.6 s without. The elections begin at once, and are short of CPU. It was taken out again.

## What it costs, and what is left

A cluster that restarts with a backlog is unhealthy for longer, for its downloads too. A compute node has no homes, so it still takes new calls meanwhile.

**On 0.4 of a core, 4% of accepted calls still time out.** Half of their 22 s is gone before any can run, and a cold node then needs seconds for each command.
