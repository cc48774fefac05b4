# Quiet groups sleep

> Decision, [replication](areas/replication.md). Why does an idle node use CPU? Heartbeats. Groups now share them, and quiet ones send fewer.

## The problem

[Entry 15](15-what-an-idle-node-does.md) left an idle node at 8% to 10% of a core on one host, against a goal of 5%. And its
pulses saved messages only because three nodes share all their groups. Among 600, a node with 13 replicas has about 17 peers
that it leads or follows, and would exchange a pulse with each of them every 0.4 s.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Longer election timeouts | Busy groups would fail over more slowly too |
| Stop a quiet group's timers until a request wakes it | A dead leader is found only by the first client, and waking is one more protocol to get right |
| Fewer rounds with the witnesses | Their interval bounds the window in which an old disk can pass |
| **A pulse says when the next will come** | Chosen |

After 3 s without an entry, a group's pulses come every 1.6 s, and both ends set their timers that much later. The first append
sets them back. While all of a node's groups are quiet, it also looks after them every 0.8 s rather than 0.2 s, until anybody
asks about a leader. The [fewer wakings for each message](43-what-a-commit-costs.md) count here as well.

## Measured

On the host that had given 9.1%, 10.0% and 7.8%, with other work on its other cores:

| | Wakings a second | Of a core |
|---|---|---|
| Before | About 250 | 7.8% to 10.0% |
| With sleep, and fewer wakings in consensus | 186 | 4.3% to 4.9% |
| With fewer in the transport too | 141 to 147 | 2.6% to 3.2% |
| `./driftwood bench store --only idle`, three runs, the busiest node | | 3.4%, 3.1% and 3.7% |

One more run, with all three nodes on three shared cores, gave 4.2%. The aim was 2%, for slack, and that is missed. Virtual threads
are still 1.0 point, for witnesses, pulses and a dozen chores; the JIT 0.3 to 0.5; Ratis's own timers 0.45; and nothing else is over 0.3.

## The cost

A quiet group whose leader falls silent is up to 1.2 s slower to replace it. In six tries of pausing such a leader and writing
at once, the write took 2.6 to 2.9 s, of which 2.5 s is the caller's own patience with the old leader. After a kill it took at most
0.8 s and 1.0 s in two runs of six, where an earlier run on a quiet machine had given 0.5 s.
