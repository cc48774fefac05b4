# Lanes reach the switch

> Decision, [clients](areas/clients.md). How do commits get past bulk transfers on a full uplink? Packets are marked for the switch.

## The problem

Each lane has its own connections, so consensus never waits behind a bulk transfer inside a node. It still did in the
rack's uplink, where TCP keeps the one queue full. An invocation makes several commits, and each paid that queue again.

## The options

- **One queue**, `tbf`: the lab as it first was.
- **Mark each lane's packets** with a standard DSCP code, and let the uplink serve three queues by priority. This kernel
  has no `prio` or `fq` discipline, so it is `htb` with `u32` filters. Each queue is sure of a tenth of the link.
- Pacing bulk senders below the link's speed would need no help from the switch. But no node knows that speed, or who
  else shares it. It was not built.

Three storage and three compute nodes, each in a rack of its own behind 100 Mbit/s, with no cache. Twelve clients read
6 MiB objects through the compute nodes, while one more ran `append` in a loop. Two runs of 20 s each, on a host so busy
that even the idle figures are slow:

| Uplink | `append` when idle, p50 / p99 ms | With the links full | Bulk, Mbit/s |
|---|---|---|---|
| One queue | 71 / 101 and 47 / 71 | 157 / 360 and 132 / 327 | 200 and 193 |
| Priorities | 58 / 85 and 51 / 99 | 65 / 129 and 44 / 93 | 181 and 188 |

One bulk read broke off after its first mebibyte in the runs with priorities. The cause was not found.

A single stream still gets 96, 240 and 954 Mbit/s at 100 Mbit/s, 250 Mbit/s and 1 Gbit/s. At 10 Gbit/s it got 8,149
against 9,293 before, but so did an unshaped stream slow down between those runs, from 13,893 to 10,539.

## The choice

Priorities. `tbf` was removed by "cluster, lab: mark each lane's packets, and let uplinks honour the marks".

The cost is that the lab now assumes a network which honours marks. On one that does not, expect the first row. Every
placement policy runs on the same uplinks, and the one that fills them, `pull`, gains most.
