# The refusals after a stall passed for a flood

> Decision, [load](areas/load.md).

**The problem.** [Capacity had fallen to 0.91 of a37c69a0's](3860-the-flood-on-23-nodes.md), though a call cost less. Three nodes on four cores refused 6% of 1,800 small calls a second, and then served 2,360.

**The trace.** A stall of half a second filled the bound. The first refusals were a quarter of the last half second's calls within 0.25 s, which counted as a flood and halved the horizon.
That made most unfinished calls overdue and shut out every hot object, so half of all calls were refused until the queue was empty. Meanwhile the pace fell too, since a stall ends nothing.

| Change | What it gains |
|---|---|
| A flood needs a quarter refused over 3 s too, and a pace that has been seen stays trusted for a while | A stall of 0.75 s at 1,000 calls a second costs under 100 refusals in `AdmissionControllerTest`, and cost 410. They were not measured apart |
| A wait for a core shrinks the bound of the flows that send most | In `QueueingModel` a flood's calls wait under 0.3 s, from nearly 0.4. When all nodes slow down tenfold they wait under 3 s, from 9. Seven cases that were expected to fail now pass |

| Offered a second, 10 s each, on a busy host | 1,800 | 2,000 | 2,200 | 2,400 | 2,600 |
|---|---|---|---|---|---|
| On time before | 94.1% | 96.9% | 91.7% | 98.1% | Not run |
| After | 100% | 100% | **89.0%** | 100% | 96.7% |

In the bad step the compilers' share had doubled, as it does when a node first refuses.

## What failed

| Option | Result in the model |
|---|---|
| The wait shrinks every flow's bound | 2% to 16% of bystanders were refused |
| Only that of flows beside which no larger one has unfinished calls | A holder of a viral object has none of its own, and refused up to 0.2% of its bystanders |
| Waits of 0.18 and 0.2 s are harmless, or 0.15 with a memory of 4 s | The least of 240 gateways got 0.43 to 0.66 of the mean share. It is 0.13 s |

A shorter horizon was not tried. The mix of phones takes [0.27 s with no queue](3800-where-the-time-goes.md), so it would leave cores idle.

**Cost.** A flood's first second is slower: its median call took 0.95 s at ten times the capacity, and a third were late.
