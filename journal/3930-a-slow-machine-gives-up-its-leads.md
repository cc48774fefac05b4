# A slow machine gives up its leads

> Decision, [load](areas/load.md).

## The problem

[On 240 machines](3801-where-the-time-goes-on-240-machines.md) two went on leading, at 160 to 660 ms an entry against 28 to 57. Their messages waited 2 ms for a thread, they had over 0.4 of a core, and their syncs took under 250 ms.
So no rule saw them. Each rule watched one cause, and none watched the effect.

## The rule

Every node times its rounds of witnesses, and reports the median of the last eight seconds on each reply. It is slow if six of those seconds took over 50 ms, and over four times the median of its peers' reports.
It then asks to be avoided, and hands its leads to voters that keep up. It takes none until it has been well for 15 s.

Only the first of these was built. The others were settled by argument.

| Measure | Why, or why not |
|---|---|
| **A round of witnesses** | Every commit waits for one. It has a sync, two messages and several threads, asks the quickest peers, and goes on when the node leads nothing |
| The time of a leader's entries | It cannot tell a slow machine from a hot shard, and ends with the last lead |
| The round trips of heartbeats | They miss the disk, and are sent only to peers in trouble |
| The time that the host takes away | It is one more cause, and a container cannot see it |

A flood, or a host that starves every node, raises all the reports alike. A node's own figure is a lower quantile than the one that it reports, so it rises later and falls sooner.

## The figures

Five nodes shared seven busy cores, at 300 small calls a second. A preloaded library delayed each sync and each wake-up of an event loop on one of them, by up to 80 ms. It confirmed in 54 ms, and its peers in 7.
These are the times from 15 s after that began, in ms. One run each, in which every call was on time and every reply was checked.

| Calls sent to | | Median | 90% | 99% |
|---|---|---|---|---|
| The other nodes | 5920e76a | 46 | 244 | 400 |
| | With the rule | 25 | 134 | 269 |
| The slow node | 5920e76a | 251 | 376 | 505 |
| | With the rule | 225 | 334 | 459 |

It never fired in six campaigns that restarted five nodes on 0.4 of a core each.

## What it misses

- **A node that was stopped for 150 ms of every 250 was not found slow,** and the times were as without the rule: a p99 of 215 ms, with none late. I did not trace why. Its peers probably looked slow too, since among five they often had it as a witness.
- The slow node still serves its own clients, and still votes. What is left of the others' tail was not traced.
- **Two slow disks** are no better. A shard that has both has no quick majority, whoever leads. That needs one of its replicas moved, or the disks spared their reads.
- The rules for slow disks and for starvation stay. The first acts within a second, and the second also sheds a node's other work.

## A leader that is about to stop

`RollingRestartTest` failed once on a crowded host: both other voters had just had slow syncs, so the node that was stopping found no fit successor. It now takes a slow one if there is no other.
`SlowDisksTest.aLeaderThatIsAboutToStopHandsOverEvenToASlowDisk` fails without that.
