# Outcomes were late after many nodes restarted into load (partly mended)

> Bug, [load](areas/load.md).

## How it showed

Six nodes that all restarted on fully busy cores took up to 38 s for an outcome, and up to 50 s with a rack down. 600 nodes took as long, and churn near capacity up to 37 s.

## Cause

We restarted five of seven nodes under load on four cores, which were 89% busy. The longest wait was 22.7 s, so that run kept the promise, but it shows where the time goes.

| From when the nodes listen | |
|---|---|
| 11 to 13 s | Cold JVMs open their replicas and elect leaders. No function is compiled again: its native code is fetched from the store |
| Up to 8 s more, for two shards | Leaders that lag hand over, that fails, and the shard is without a leader again |
| The rest | The attempts run |

An invocation that cannot finish is given up on 19 s after its home first answers, and **up to 8 s later still while its node was not ready**. So even after a quick election
its failure could only begin at 30 s.

## Fix

Those 8 s are gone.

The election counts as well. An invocation that was sent before the node started, and appears as the log is replayed, has used at least the time since its replica could hear the other holders
(`Backlog`). It is older than that replica, so young invocations are safe. A slow election in a shard that it writes earns it no suspension. Past 30 s neither rule applies, since a failure could not be on time.
Journals [580](580-new-calls-competed-with-those-from-before-a-restart.md), [581](581-cold-nodes-handed-over-leads-at-the-worst-time.md) and [583](583-elections-among-cold-nodes-timed-out.md) take away three causes of delay.

We restarted all seven nodes twice under load, on two cores that other work shared. Each row is one run, so small differences mean nothing.

| Code | Late outcomes | Longest | Failed after writing |
|---|---|---|---|
| Before | 2 | 38.2 s | 8 |
| With `Backlog`, 580 and most of 581 | 2 | 32.6 s | 1 |
| And no starvation above 0.18 of a core in the first minute | 11 | 36.4 s | 17 |
| And 583 | 7 | 36.1 s | 14 |
| All of 580, 581 and 583, with starvation as it was | 0 | 28.2 s | 15 |

On two cores most nodes take themselves for [starved](78-a-starved-node-does-only-consensus.md), and give up after 8 s with no second attempt. Sparing cold nodes that verdict was worse, probably because they then keep serving
their clients, so we undid it. Nor are searches for leaders the cost: we counted at most 65 calls a second at a node.

**Still open:** with a third of a core, a node takes 10 to 15 s from listening to having its replicas open, and the samples that we took showed it loading classes and starting Ratis. That time is not counted, because the
node cannot tell whether the others were up. And what has written fails if the elections leave it no time. The campaigns of churn, seeds 6013 and 6014, were not run again.

## Test

In `SlowShardsTest`, `theTimeUntilARestartedNodeIsReadyCounts`, `soDoesTheTimeThatColdNodesTakeToElectALeader`, `evenForOneThatAppearsOnlyAsTheLogIsReplayed` and
`aSlowElectionInTheShardThatItWritesEarnsNoNewTime` fail without their fixes. `oneThatHasWrittenIsRunAgainHoweverLongTheElectionTakes` is expected to fail. It passed before the election counted, and is the price of that.

## Cost

On a node that warms up slowly, an invocation that has written can fail as `timed_out` where it would have finished late.

## What was tried against it

A second reader checked the removed case. It pinned a time that could not keep the promise: giving up could begin 27 s after the home's first answer, and the election comes before that.
It is a trade, though, and makes nothing quicker: what would have finished between 19 and 27 s now fails. The 30 s come first. No restart was run for this.

Another reader attacked `Backlog`, and found [journal 761](761-a-resumed-invocation-was-charged-for-its-homes-election.md). The send times that `SlowShardsTest`'s requests gained are right: only its restarts have calls from before the start,
and no limit changed.

A check from outside on saturated cores saw outcomes take 32.5 s when a home was killed in the middle of a split. That is [journal 840](840-a-splits-half-did-not-inherit-its-parents-time.md).
