# Gateways shared a full cluster unevenly

> Decision, [load](areas/load.md).

**The problem.** On 240 machines just above capacity, 9 gateways refused while the others let the queues grow, then all cut at once, and later 36 refused most of their sends and 204 none.
A gateway took only its own refusals for a flood. So one that had none kept the long horizon, and its calls kept the others' calls overdue.

`QueueingModel` shows the same with 240 nodes of 8 cores, whose calls cost half as much again as their weights. This is 1.1 times the capacity for 40 s.

| Rule | Mean time of a call, by the second | Late | The least gateway's share of the mean |
|---|---|---|---|
| Refusals alone | Swings between 0.30 and 1.02 s | 0.7% | 21% |
| **A queue at the cores that lasts is a flood too** | 0.63 s once, then 0.36 to 0.41 s | None | 57% |
| **And trust returns at a fifth of its pace in a flood** | The same, then creeps to 0.5 s | None | 72% |

Slow endings could not be the sign, since slow commits bring those at any load. It was not measured on many real machines.

**Hedges.** At capacity 69% of the slowest calls in a hundred ran twice, because one piece of background work was always let in. A hedge now needs an idle core and no recent queue. Its gain was not measured.

**A hot object that cannot spread.** If a surge runs only on three holders, no gateway's own cores or pace show it. Such a flow now gets nothing more while most of its calls are overdue.
In the model its calls still take 1.8 s among 12 gateways, and 10 s among 100, where the buckets of a37c69a0 settled below 0.8 s. Real surges spread to further nodes, and other calls pass them at the cores.

## The promises of the former tests

Restored: floods on 3 and 100 nodes at 0.95 of capacity, steady queues, nothing refused at 0.95, one slow node, a pause, and bystanders of a surge on three holders, for which the model now lets others pass it, as `WorkerPool` does.

| Not kept | Why |
|---|---|
| Queues below 0.3 s, and a surge's own below 0.8 s | Calls take up to 0.6 s, and see above |
| Equal CPU for flows that all want more, and less for dear calls | The flow that sends most is refused first. At five times and once the capacity they got 0.30 and 0.70 |
| Retries get 3 to 12 times as much as new work | [They get half of the cores](3620-calls-that-only-wait-filled-the-bound.md) |
| No call waits over 3 s when all nodes slow down tenfold | 10 s, since what was admitted before is ten times as long |
| `SchedulingDelayLoopTest` | Its control law is gone. `AdmissionControllerTest` has three cases with lag, and none closes the loop |
