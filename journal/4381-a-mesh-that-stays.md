# A mesh that stays, and heartbeats that take turns

> Decision, [load](areas/load.md).

## The problem

[600 nodes](4380-six-hundred-nodes-under-churn.md) were worst when they had to dial: after a lull, and after a restart of all. A connection closed after a minute without use, so that an idle cluster had no mesh. But a mesh of 600 is over half a million TLS handshakes, and the next load paid for them all at once.
Warm nodes that had just done 38,800 a second on time managed 68% of 4,000.

## The changes

| Rule | It replaces | Its gain by itself |
|---|---|---|
| A connection stays until it breaks. The kernel's keep-alive finds a peer that vanished | Idle counts for each lane, hanging up, and the listener's idle timer | No handshake after a lull, where there were about 2,200 for each node. Counted, and not timed |
| A dial binds a port only if it would otherwise leave from another address | Binding always | A dial takes 22 µs at any count. With `bind` it took 23 µs up to 12,000 sockets, and **2,500 µs** once half of the ephemeral ports were taken |
| Heartbeats that only ask for news take turns, ten in a tick. One that keeps a slow peer from being taken for silent goes at once | Two a second to each peer in trouble, which after a restart is every peer | In `PeerTableTest`, 100 a second and not 1,200. Nothing changes below 50 peers in trouble. The cost is that with 600, news of each is up to 6 s old |
| A dial offers a key on X25519 alone | A second key on P-256, which no peer chose | That key was 3% of a restarted node's samples, on the event loop |
| A rare continuation uses the connection for small requests even if that is not open yet. So the handshake carries a connection's mark | A third connection, if a continuation came first | Not measured. It would now have stayed |

A peer's orderly goodbye also logged a warning with a stack trace, 23,000 times in the trial of the restart. It no longer does.

## A node's costs

[MeshCost](capacity/mesh/MeshCost.java) ran one cold transport with TLS on four cores, under the requests of 67 calls a second. Other work took a varying part of those cores, so **the times are rough.** The peers had the new code in every run.

| Among | Code | Until no request fails | Its requests that failed | CPU until then | Afterwards |
|---|---|---|---|---|---|
| 600 | 54b080bd | 20 s, 20 s | 6,060, 6,170 | 32 s, 37 s | 0.28 of a core, 2,490 descriptors |
| 600 | Now | 10 s, 10 s, and over 30 s in a run that was starved of CPU | 3,100, 2,200, 3,030 | 28 s, 28 s | 0.21 of a core, 2,510 descriptors |
| 2,000 | Now, once | 45 s | 13,300 | 72 s | 0.2 of a core, 8,050 descriptors |

## Wrong guesses

- **That small reads open the connections for bytes,** and could share that for small requests. A pull fetches a whole chunk for the cache, so the mean was 143 KiB.
- **That `bind` would hurt a customer as it did here.** Six nodes shared one machine's ports. One node among 2,000 dials 4,000 connections, which is below the cliff on Linux's default range.
- That the circuit breaker's tick, at 6% of a restarted node, could stop at the first shard that is down. It also keeps the others' holders watched, so I left it.

## What stands in the way

Sockets still grow with the peers, at four each, and a start still pays a handshake for each. Using a connection both ways would halve them, and resuming sessions would spare the second lane its signatures, which are half of the arithmetic. Neither was built.
A replica's idle cost and placement's reports are [as they were](4022-a-node-that-starts-among-thousands.md#what-stands-in-the-way). Placement took 1 to 3 ms of a typical call on 600 nodes.
