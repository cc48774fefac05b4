# A starved node does only consensus

> Decision, [load](areas/load.md). What should a node do with a tenth of a core? Consensus, and nothing else. Below 0.08 of a core, outcomes are still late.

## The problem

`./driftwood chaos --faults starve --traffic hot_key --storage 12 --racks 4 --compute 0 --rate 40` gives two or three holders of one shard 4% to 15% of a core
for up to a minute. They stay reachable, so outcomes are due within 30 s, and some took 69 s. A [swamped](54-a-few-full-nodes-among-many.md) node already handed over its leads. But
the logs showed one at 9% of a core still serving its own clients, running their functions, witnessing six disks and taking every entry of twelve groups,
while the two or three groups that needed it timed out.

## The choice

A node is *starved* if it is swamped while its process gets under 0.4 of a core. A busy node never meets that test, so the steps below, which would be far too
harsh for one, do not touch it. [The reference](../docs/load.md#the-table-of-peers) lists them. They serve one purpose: the little CPU that is left goes to the commits
that end invocations which were already accepted.

| Step | What had been seen |
|---|---|
| Refuse clients, files and continuations. Leave a follower alone if its group can do without it. Replace it as a witness | Attempts ran on the starved node for the whole fault |
| Open the circuit breaker at once, without probes, and suspend nothing | Eleven nodes probed each slow shard, which made it slower. Invocations were then suspended until the fault ended |
| Give up after 8 s, and send no second attempt | A failure takes three commits, and each took seconds |
| Stop offering it leads and reporting attempts to it | 9 and 31 calls a second |
| Read HTTP sockets once a second | Refusals alone took a third of the node's CPU. The share of the threads that read them fell from about 12 ms a second to 8 |
| End starvation only when a spinning thread gets CPU | At 15%, a node that had shed its work looked well, took work again, and was starved again every 15 s. Other shards' calls were then late, and ISOLATED failed in two runs |

## The figures

Each run is four or six minutes on an 8-core machine of its own, with three to five faults. A late outcome is one that breaks the check ANSWER.

| Share of a core | Before: faults with a late outcome | While the last steps were added, in twelve runs | In the end, in four runs |
|---|---|---|---|
| 0.08 to 0.15 | 1 of 2 | 1 of 29 | 0 of 14 |
| 0.04 to 0.06 | 4 of 4 | 5 of 13 | 1 of 4 |

The one above 0.06 was a mistake of ours. The invocation had succeeded, but its gateways would not ask a home whose breaker was open, and so its client waited
30.4 s. They now ask a starved home.

**The least share that keeps the 30 s is 0.08 of a core.** Below that it is a miss. An idle node needs about 0.025, the JDK's compiler takes a fifth of the quota
on nodes this young, and with three starved holders a round trip to the witnesses outlasts the lease.

## What it costs

- An invocation that needs a starved shard fails after 8 s, even one that has written, where at 15% of a core it might have succeeded in 20. Of accepted
  invocations, 79% to 87% succeeded in these runs, against 86% and 90% before. Half of all of them read the one key that is starved.
- On a host that is badly overloaded, a node that has just started can be taken for starved. Nine nodes starting on two shared cores showed that. It refuses clients until it gets half a core, or for 30 s.
- A starved follower is up to 4 s behind, and takes 8 s longer to notice that its leader has died. Meanwhile a write in its group is on two replicas, not three.
- Its replicas move only after `cluster.lost_after`, since that copies all of its data. That is too late to help the invocations above.
