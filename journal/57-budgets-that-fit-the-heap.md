# Budgets that fit the heap

> Decision, [load](areas/load.md). How did a node run out of heap with every budget kept? The budgets added up to more than the heap. Now they are sized from it.

## The problem

Each budget was a share of `memory`, and the heap was another share. Nothing tied the two together. What could be on the
heap added up to 37% of `memory`, against a heap of 25%, and a node that `OverloadTest` pressed on every budget ran out.
Raising the heap to 33% was slack, and no bound.

## What filled it

We expected something that no budget counts, most likely the Raft logs' caches. With a heap of 256 MiB the test's node had
165 MiB alive at its fullest. So we ran it with 174 MiB and dumped the heap when that ran out:

| MiB | What |
|---|---|
| 96 | Six outputs of 16 MiB, waiting to be written |
| 21 | Small objects: classes' data, connections, tables |
| 5 | Raft logs |
| 9 | All else |

So the budgets had been kept. The one for functions allowed 115 MiB of outputs, which was 45% of the heap.

## Options

Only the last was built.

- **Keep outputs off the heap.** It removes the largest part and bounds none of the others, and a write's bytes would need
  an owner through every retry and courier.
- **One budget for the heap, which all the others also draw on.** Each could stay as large as it was. But a function that
  holds its output then waits for an upload's memory from the same pool, and clients could starve consensus.
- **Size the budgets from the heap.** Each `Share` says how much of it can be on the heap and off it. `MemoryPlan` makes
  them as large as fits when all are full at once: in 80% of the real heap, less 40 MiB, and beside the heap and the JVM.

A node whose budgets would be too small does not start. That also catches a JVM that was sized for the whole machine.

## The JVM's own needs

We first allowed 150 MiB, by guess, with a heap of 36%. `bench parked` then peaked at 98% of its cap of 1 GiB. On a small
lab the JVM's own accounting showed about 165 MiB of code, metadata, symbols and stacks, and 40 MiB of mapped files were
resident besides. The allowance is now 240 MiB, and the heap 33%.

## The cost

| At 1 GiB, in MiB | Before | Now |
|---|---|---|
| Functions | 358 | 290 |
| Requests from peers | 123 | 51 |
| Store | 123 | 73 |
| Clients' bodies | 102 | 51 |
| Consensus | 61 | 36 |

A byte of output costs four of the functions' budget, where it cost three, and the largest continuation that moves is 1.4%
of `memory`, where it was 2.8%.

The plan is only as true as its table. The 40 MiB stand for the Raft logs' tails, up to 3 MiB for each replica, and for
tables and loaded modules that are bounded by constants of their own. A small node with dozens of replicas, or of large
modules on the JVM engine, leans on the 20% that is kept for the collector. Pooled buffers are not returned to the system
at once, either.
