# A node that starts among thousands drowned in its handshakes

> Decision, [load](areas/load.md).

## The problem

The costs of a node's sockets had [only been multiplied](3772-what-a-node-keeps-for-each-peer-and-shard.md), and the 600 nodes that have run spoke plain text. [MeshCost](capacity/mesh/MeshCost.java) runs one real transport with TLS among 599 or 1,999 others, which share a second
process. Each way there go 450 small requests and 110 on the lane for bytes in a second, as for 67 calls. A request fails after 3 s.

Once it is connected, a node among 600 has 2,500 descriptors, and takes 0.14 of a core. But on two crowded cores it answered **next to nothing for 35 s after its start, and among 2,000 nothing to speak of in 100 s.** The event loop did the handshakes' arithmetic in the order of arrival, so each was
half done when it timed out after 5 s, and was dialled again. Connections that were open waited behind them.

## The rule

The arithmetic has threads of its own (`HandshakeThreads`). A handshake that has begun is finished first, then comes the newest, and one whose connection has closed is dropped.

The two versions ran in turn among the same peers, on a machine whose other work took a varying part of the node's cores.

| Nodes, and the node's cores | | Before | Now |
|---|---|---|---|
| 600, two, in two runs | Seconds until no request fails either way | 15 and 15 | 15 and 15 |
| | Its own requests that failed | 1,450 and 1,960 | **2,810 and 2,420** |
| 600, one | Seconds until no request fails either way | 35 | 30 |
| | Its peers' requests that failed, and its own | 16,700 and 7,500 | 11,500 and 6,900 |
| 2,000, two | Its own requests that succeed after 15 s and after 30 s | None | About 15% |
| | After 55 s, either way | Not followed. In the first trial, 33% of its own and none of its peers' | 70% to 75% |

So it gains nothing where the handshakes fit into a few timeouts, and there its own requests fare worse, since its peers' dials now get their turn. Where they do not fit, it gets through them. The old code had half as much CPU in its run among 2,000, so that row flatters the new.

| Not built | Why |
|---|---|
| A cap on dials in progress | A dial to a silent peer would hold its place for seconds |
| Refusing connections beyond a cap | Strangers could then crowd peers out |

## What stands in the way

- **Sockets still grow with the peers:** four for each, since any gateway calls any holder. Among 600 a start costs about 20 core-seconds of cold code before all are open, and among 2,000 over 60. With 8 cores the first should be a few seconds. Only relays would bound them, at a second hop for every message.
- Sending rare files on the connection for small requests would halve them. But among 600 nodes every pair's files are rare, so most of the cluster's bytes would get the priority of commits.
- **A replica's idle cost** is [as it was](3770-shards-split-by-size-and-load.md#what-a-replica-costs).
- **Placement still asks.** On [24 machines](4020-twenty-four-machines-beside-the-last-release.md#where-the-time-goes-in-the-mix-of-phones) it asked 0.3 peers for each call at 80% of goodput, and 1.7 when full. That took 10 ms of a call's 432, and left 3.7% of the cores idle. It never asks more than three holders and two others
  for a leg, whatever the cluster's size. So it was left alone, and so were the reports that a short leg goes by.
