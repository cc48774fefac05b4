# Where churn stands

> Decision, [load](areas/load.md).

Five nodes with real compilers shared seven cores of a busy machine, with [the new forwarding](4230-a-gateway-passes-calls-to-peers-with-room.md) before its last fix, and with C1 inlining one level. The calls were small, in an open loop, and every reply was checked. No promise was broken.
They held 3,000 calls a second at best, so 2,250 is 75% of capacity at most. Each figure is one run. **The mix of phones and 23 nodes were not measured here.** On shared cores a lost node's CPU goes to the others, which flatters every row.

| | To reach | [Before](3933-churn-and-restarts-as-measured.md) | Now |
|---|---|---|---|
| On time through a crash and the return | 99% | 97.7% | 99.99% at 1,700 a second and 99.97% at 2,250, in the 40 s from the start. None was refused |
| With a crash every 40 s | 99% | Not measured | 99.69% at 2,240, over three crashes, at d1ec0b810. Each minute was **not measured** |
| In the 10 s after a kill | 99% | 91% and 95% | 100% at both rates, and twice more in those three crashes. **96.1%** in the first of them |
| After a pause, at 1,700 a second | 99% | Not measured | **95.5%,** and 99.98% of the calls that the other gateways answered |
| After a silent loss | 99% | Not measured | **Not measured.** A pause differs only in that the kernel still answers |
| From restarting every node until 99% are on time | 30 s | 113 s | **Missed.** On three nodes [36% to 72% are on time](4231-what-a-cold-node-spends.md) just after 30 s. With the earlier options the best run was on time from 58 s |
| CPU that one restart costs | 20 core-seconds | About 60 | **About 60** |
| Outcomes later than 30 s, in ten new seeds | None | None | **Not run** for this entry |

## The misses

**A kill.** Its own second has a p99 of 0.4 to 0.6 s, and the next 0.1 to 0.2 s. The survivors' C2 rises from 0.4 cores to between 0.9 and 1.5, and takes five seconds to fall, probably since code for a failing peer runs for the first time.
That is a tenth of the cores, on top of the lost node's share. The one miss was the first kill that those processes had met, after a short warm-up, with 771 refusals and 123 late calls. It was not traced by the second.
I did not run the old code at these rates, so the gain may be the gentler load's.

**A pause.** All but four of the late calls were sent to the paused node itself, by a sender that has no timeout and never drops a node whose probe hangs. No server can answer those.
The shipped clients leave such a node once a probe has gone unanswered for 0.4 s, which was not measured under this load. The others' median rose from 27 ms to 169 for one second.

**A whole restart, and its CPU.** A node spends 12 to 25 core-seconds until it is healthy, 35 in C2 and 7 in C1, and about as much as C2 again in code that profiles itself. With 1.35 cores it has 40 in 30 s, and 80% of capacity would take 32 of those.
So the aim needs three to four cores a node, whatever the order of the work. The customer's nodes have eight, which was not measured. What would remove the cost is compiled code that outlives its process, which JDK 25 cannot keep, or far fewer methods on a call's path.
