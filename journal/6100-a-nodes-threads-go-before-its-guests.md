# A node's threads go before its guests

> Decision, [load](areas/load.md).

## The problem

On a busy node of the run on 240 machines, the carriers of virtual threads ran for 17 s and waited 29 s for a core: 433 µs each time that they woke. A call wakes the node's threads about 180 times, and a
commit has some 25 of those in series. Guests ran at nice 3, but under EEVDF niceness only sets a share. A thread that wakes takes the core at once only if its slice is shorter than the running one's, and otherwise often waits for a tick of 4 ms.

## The options

Six nodes shared six cores, with TLS and the mix of phones at 52 to 55 calls a second, on Linux 7.3. Gaps between entries and rounds were off. The settings took turns on one running cluster, five or six times for 3 s each.
The machine was busy with other work, so compare within a series only. These are ms for each call.

| Series | Guests' niceness and slice | The node's slice | Its threads wait for a core | Commit, with its best and worst window | Look-up |
|---|---|---|---|---|---|
| 1 | 3, default | Default | 68 | 18.3 (13.5, 29.8) | 2.6 |
| 1 | 3, 4 ms | Default | 56 | 17.3 (12.7, 19.8) | 2.4 |
| 1 | 3, default | 0.5 ms | 44 | 14.3 (12.7, 16.4) | 2.0 |
| 1 | 12, default | Default | 39 | 13.9 (11.7, 16.9) | 1.8 |
| 2 | 3, default | Default | 100 | 26.0 (19.0, 34.8) | 3.5 |
| 2 | **3, 4 ms** | **0.5 ms** | **52** | **18.1 (15.8, 20.9)** | **2.6** |
| 2 | 3, 4 ms | 0.2 ms | 59 | 17.9 (14.8, 20.0) | 2.8 |
| 2 | 7, 4 ms | 0.5 ms | 35 | 13.7 (10.8, 17.2) | 1.8 |
| 2 | 10, 4 ms | 0.5 ms | 32 | 12.0 (11.5, 12.9) | 1.8 |
| 3, three times 7 s at 46 a second | 3, default | Default | 79 | 24.4 (20.5, 27.3) | 3.3 |
| 3 | 19, 100 ms | Default | 35 | 12.2 (11.1, 14.3) | 1.7 |
| 3 | `SCHED_IDLE` | Default | 30 | 12.3 (9.7, 14.6) | 2.5 |

## The choice

Slices, since they change who goes first and not who gets how much. They need no privilege, and kernels before 6.12 ignore them. The guests' longer slice is for the kernel's own workers, which keep the default.

More niceness gains another 5 ms here, where the nodes' own work is a third of the cores, and less on real machines, where it is a sixth. But it cuts what guests get beside a flood of requests, a cold JIT or a compiler from a third of a core to a tenth or less.
`SCHED_IDLE` cannot be left again without a privilege, has no weights for background work, and tripled the guests' switches. A slice of 100 ms gained no more than one of 4, and lets a guest that has been picked keep the core from a waiting thread.

## Cost

None that could be measured. Small calls at 560 a second, which filled the cores, took 5.7 to 7.9 ms of the nodes' CPU before and 7.3 to 7.9 after, and commits 67 and 68 ms.
I first guessed that the kernel's queues were most of a commit. They are about a third, and [the gaps](6101-rounds-are-shared-only-near-capacity.md) another.
