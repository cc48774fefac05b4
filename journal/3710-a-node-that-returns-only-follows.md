# A node that returns only follows

> Decision, [load](areas/load.md).

## The problem

One restart under load made far more calls late than the crash had. We traced one among five nodes with real compilers, which shared five cores of a busy machine and had
[bounded admission](3420-one-bound-on-unfinished-work.md). It said that it was healthy 12 s after its start. Ratis's threads then used 24 core-seconds, mostly in the next 12 s, as twelve replicas applied at once.
The compilers got an eighth of the node's CPU meanwhile. Its clients were refused for exactly that long, and a quick refusal made it look idle to their balancer.

## The rule

- **Replicas apply their backlog one at a time** (`ReplicaCatchUp`). Appends and votes do not wait, so a shard has its third voter as soon as before. One that leads, or whose shard lacks a voter, takes no turn.
- **Health waits for that,** but not for a replica that has applied nothing for 3 s, or a shard without a majority would keep its last holder from serving the others.
- **`RETURNING` is a `Condition`.** Placement, reads and leases already avoided every one but `WELL`, and leads now wait for its end.
- **What such a node would refuse, a peer takes** (`CallForwarder`). So its admission's own slow start decides how many calls it runs, and those compile its code.
- It is well once it has passed nothing on, and lagged little more than its peers, for 2 s.

`SlowStart` is gone, with its surcharge and three timers, and so is the replicas' own notion of being cold.

| Option | Why not |
|---|---|
| Staying unhealthy until warm | Following compiles neither the gateway nor the effect handler |
| Health that flaps with the admission's window | A balancer probes too seldom, and clients without one never do |
| A redirect | Clients that follow the documents take it for a failure |
| Carrying the record back with the peer's reply | It can be a megabyte, and a reply that finds no room counts as a refusal. A look-up costs one more round trip, for a few seconds |

## The figures

800 small calls a second, where the cluster managed about 1,050. The node was away for 30 s. Its peers had the new code in both runs. One run each, and every reply was checked.

| | Before | After |
|---|---|---|
| Late, and refused, of 72,400 | 242 and 1,004 | 21 and 0 |
| The slowest call | 9.1 s | 1.3 s |
| Ratis's threads in its first 55 s, core-seconds | 27.9 | 14.5 |
| Its virtual threads | 27.3 | 19.3 |
| Healthy after | 20 s, and unanswered probes before | 21 s |

The parts were not measured one by one. Applying on one thread halved its cost, probably because code that profiles itself shares its counters between threads.

## What it costs

The node leads nothing for longer. A node that never becomes ready, such as one with a damaged replica, is now sent no functions, though it still serves its own clients.
Requests for objects and renditions are not passed on.

## Slow machines

On 240 machines with a tenth of their cores idle, 96% of all refusals came from two gateways whose hosts took 60% of their time. Their messages waited only 2 ms for a thread, so no `Condition` showed it.
So every node now passes on what it would refuse, and pauses that for 10 s once a peer has refused too. With a pause of 1 s, at three times the capacity, the one node of five that did so refused as quickly as the others: a p99 of 110 ms against 93 to 131.
**The gain is reckoned and not measured.** Stopping one of five nodes for two thirds of the time made its calls late, and hardly any were refused.

Those two machines also kept their leads, at 170 to 660 ms an entry against 28 to 55. That is open. It needs the time of a commit in each node's report, and a way to tell a slow machine from a hot shard.
