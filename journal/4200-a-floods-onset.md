# A flood's onset filled the bound more than twice

> Decision, [load](areas/load.md).

**The problem.** [The flood check missed](3903-where-the-flood-stands.md) because thousands of a flood's first calls were late. That entry blamed the bound of 260 calls, and compiling.

**The trace.** Five nodes on six cores printed their controller's state four times a second, while the load rose from half of the capacity to ten times it.

| Seconds from the onset | 0 | 0.25 | 0.5 | 1 | 1.5 | 4 |
|---|---|---|---|---|---|---|
| Unfinished on each node | 432 | 558 | **606** | 507 | 174 | 185 |
| Flows with unfinished calls | 38 | 66 | 92 | 105 | 72 | 63 |
| Calls ended a second, in all | 56 | 16 | 870 | 2,560 | 3,448 | 2,768 |

1. **A flow does not count those that send far more.** A flood makes a hundred objects hot, and each smaller size of flow filled the bound again.
2. **Small calls share the cores,** stage by stage, so they all end together. If they are a little too many, all are late.
3. **The first refusals are dear.** They come on new connections, go the whole way, and are passed to peers until those have refused too.

Compiling was a wrong guess here: an onset with 20 deoptimisations had as many late calls as one with 400.

## Options

The controller was swapped in running nodes, so each series compares warm nodes with themselves. The host's speed swung by a third, so late calls are the figure to go by.
The second and third columns had three nodes on two cores that trusted three, since crowded nodes see more cores than they get.

| Late successes at ten times | Five nodes, six cores | Three nodes, overrating themselves | The same, passing no call on |
|---|---|---|---|
| As it was | 2,693, 1,535, 2,324, 2,770 | 2,042, 2,207, 2,070 | |
| **A hot object is refused once all work fills a burst's horizon** | 112, 0 | 1,104, 1,254, 1,226 | 1,029, 1,070 |
| **And a second look** | | 857, 943, 406 | 1, 849 |
| **And in a flood, once all work is 1.4 times the bound** | | | 0, 8, 106, 89 |
| With [the rule for bystanders](4201-bystanders-and-cheaper-refusals.md), as chosen | | | 148, 0 |

**The second look.** A flood cannot be told from a burst until a burst's worth has come. So when small calls come within 0.2 s beyond what a flood has room for, they pause for 0.2 s,
and are refused if by then over half of all sends are. The calls ahead of them take about that long anyway. A thumbnail counts as 20 ms there, so the bound fills before any would pause.

**Cost.** About 130 refusals on each node take 0.2 s, against the rule that none is held. A burst of over twice the bound gets half as many calls served as before. On quick nodes a burst's second half ends up to 0.2 s later.

| Not built | Why |
|---|---|
| A shorter horizon for bursts | It refuses bursts below capacity |
| Remembering the last flood's pace | It does nothing for a first flood, and a stall would lower it for minutes |
| Starting calls in order, as others end | It needs a queue, for the gain that the pause has |

**Still there.** With today's `CallForwarder`, each of six nodes passed about 430 calls on in an onset, in vain. The last column shows that this is worth ending.
