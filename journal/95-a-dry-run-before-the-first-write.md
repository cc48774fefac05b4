# A dry run before the first write

> Decision, [invocations](areas/invocations.md). How is a call kept from writing and then meeting a dead shard? A copy of its continuation runs ahead, with pretended writes. Superseded by [1520](1520-an-invocation-commits-all-or-nothing.md).

## The problem

An invocation that writes a healthy shard and then needs a dead one can only wait or be left half done. [Waiting is bounded](79-waiting-for-a-dead-shard-costs-nothing.md),
because everything that waits falls due together and must end within 30 s of the shard's return. So a long outage forced a choice between two misses. With a
large limit, 251 and 177 invocations timed out in the herd after the outage. With a small one, 507 of 32,307 failed during it, with their first write applied.
No value of the limit cures both, since such invocations arrive for as long as the outage lasts. They have to be stopped before their first write.

Under `starve`, 13% of accepted calls failed where they could have been refused. In our own run it was 11.8%, and 655 of the 849 that had written nothing were async sends.
Those were accepted before their function ran, so nothing could know that they needed the starved shard.

## The options

| Option | Verdict |
|---|---|
| Refuse every function that usually writes twice, once the limit is reached | It refuses calls that do not touch the dead shard. By argument |
| Refuse a call whose arguments name an object on a dead shard | The same, and it misses computed keys. By argument |
| Dry-run only modules that have been seen blocked after a write | The node that sees that is often not the node of the first write, which would never learn. By argument |
| **While any shard is unavailable, run a copy of the continuation ahead, with pretended writes** | Built (`DryRun`, `WriteOverlay`) |

A continuation [can be resumed twice](81-a-continuation-can-be-resumed-twice.md), so this needs nothing from functions. For the same reason as the dry run, every new send now starts
before it is accepted while a shard is unavailable.

## Our first two versions made bystanders late

The simulator's long outage has functions that write at every other step, on cores that are nearly half busy, which is the worst case for running things twice.

| A dry run lasts at most | Schedules in which under 99% of bystanders were on time |
|---|---|
| No dry run | 0 of 3,000 |
| 500 ms | 6 of 1,000 |
| 2 s, while the wait for a core is under 100 ms | 10 of 1,000 |
| 250 ms plus what the function has computed | 3 of 3,000 |
| 250 ms | 1 of 3,000 |
| **250 ms, while the wait for a core is under 25 ms** | 0 of 2,000 |

Isolation comes first, so the dry run gives way, and a busy node strands more invocations than an idle one. The limit on suspensions stays as the backstop. In the simulator, failures
after a write fell from 7.1 in each schedule to 3.5, although those functions choose their keys by the versions that they write, which a dry run cannot know.

A new workload, `PREDICTABLE_WRITERS`, has quick functions whose keys can be foreseen. Without dry runs half of its schedules strand too many calls, and with them none of 2,000 does. But seeds 704, 899 and
1663, which are beyond the suite's, miss isolation by one to three calls. Three other seeds do so without dry runs. **We have not found the cause.**

## On real processes

Each ran once, on a virtual machine of eight cores. "First version" had the limit of 250 ms plus the function's CPU time, and did not give way.

| Campaign | Before | After |
|---|---|---|
| `chaos outage --lose shard --minutes 20 --rate 100 --seed 133 --restarts 0 --no-repairs` | FINISHED 251 and 177 times, or kept with a smaller limit | First version: every promise kept, and 5 of 50,315 failed after writing. As landed: kept, and 26 of 57,775 |
| `chaos outage --lose shard --minutes 8 --rate 140 --seed 106 --storage 6 --compute 0 --cores 1 --restarts 0 --no-repairs` | FINISHED 4 times | First version: every promise kept, and 85 of 26,824 failed after writing. As landed, for 3 minutes: kept, and 66 of 15,175 |
| `chaos --faults starve --traffic hot_key --storage 12 --racks 4 --compute 0 --rate 40 --minutes 4 --seed 142` | 11.8% of accepted calls failed | First version: 4.8% |

Both `starve` runs broke ANSWER ten times, and had a fault of 0.05 of a core, which is below [the stated least share](78-a-starved-node-does-only-consensus.md). In the first two faults of the later run, all but 4 of the 159
that failed without writing were sent in the first 30 s of a fault.

## What it costs

- While any shard is unavailable, each first write costs a copy of the continuation, and what follows it is computed twice for up to 250 ms. In a cluster of thousands of shards under churn, that is most of the time. We have not measured it there.
- An async send is then acknowledged up to half a second later, and a new send costs one more look-up.
- Nodes of one core that are 58% busy still strand about 0.4% of their calls. Those that go on to *read* the dead shard fail after 22 s with their writes listed.
