# Calls that only waited filled the bound

> Decision, [load](areas/load.md).

[The bound on unfinished work](3420-one-bound-on-unfinished-work.md) failed three cases of the fault simulations. None was chance. Printing the controller's state at each refusal showed three faults.

| Fault | How it showed | The rule now |
|---|---|---|
| An overdue call counted with all its CPU time whenever calls were slow | With commits of 2 s, seven calls of 0.6 s filled a node whose cores were idle. 145 of 1,200 were refused | It counts so only while the wait for a core exceeds the horizon, or messages wait for threads. Otherwise it counts as a call of 20 ms. None is refused |
| One refusal passed for a flood | At two calls a second it was a third of the recent work. So the horizon halved, trust was lost, and the bound stayed at a quarter for 15 s, at half of capacity | Refusals are counted among eight more calls, and trust is lost by degrees |
| Retries could take twice the cores | After a shard's return, 45 of 33,368 bystanders in 250 outages were late, where the old admission had 29 of 33,008 | Retries have a horizon of 0.15 s. 23 are late |

**What failed.** With one memory of half a second for refusals, a flood of 3 s calls never looked like one, and got 0.80 of capacity out on time in `QueueingModel`. Long calls' refusals are now remembered for 20 s, as their endings are.

**Cost.** A flood of long calls on other nodes' cores is noticed only once it queues here too. Placement sees to that, since it pulls work to idle cores.
