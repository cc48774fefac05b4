# A slow gateway asks its peers first

> Decision, [load](areas/load.md).

**The problem.** A gateway passed on only what it would refuse. One with a third of a core refused nothing, and 7% of its calls were late, against 0.5% of its peers'.

**The rule.** A node that is slow to confirm writes, and whose disk is not the cause, asks two peers first. It runs what they have no room for, so in a flood it does as before.
A returning node is excepted, since it needs calls to warm up. So is one that has stood still, which must judge its sends' age itself.

Four nodes of one core served 90 thumbnails a second, and a busy loop took half of one node's core. The rule was switched by hand, in turn, for 15 s each.

| | On time | Slowest 1%, in ms | Typical |
|---|---|---|---|
| Without | 99.7%, 99.6%, 99.6% | 712, 786, 686 | 178, 237, 193 |
| With | 100%, 100%, 100% | 447, 427, 608 | 150, 111, 195 |

**Not chosen.** Going by the lag of threads would act within a second, but any cold node has it for moments, and its peers are then often as cold. Failing the health check [helps no balancer in time](4230-a-gateway-passes-calls-to-peers-with-room.md).

**Cost.** Two more requests for each call of that gateway. On 240 machines above capacity nearly all forwards were probes that met a full peer, so such a peer now refuses before it asks whether the call is fresh, which halves their messages.
