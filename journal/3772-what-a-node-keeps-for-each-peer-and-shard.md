# What a node keeps for each peer and each shard

> Decision, [replication](areas/replication.md).

## The problem

Five things were thought to grow with the cluster. Each unit was measured in one process on a busy machine, and **the totals are multiplied, not run.** A node is taken to serve 67 calls a second, and to have [a year's shards](3770-shards-split-by-size-and-load.md).

| | Unit | 600 nodes, 38,400 shards | 2,000 nodes, 64,000 shards | Now |
|---|---|---|---|---|
| A leader search and `CommandTimes` for each shard | 567 bytes | 22 MB | 36 MB | 4,096 are kept |
| The first command for a shard asked who leads | One round trip | Half of all calls in a node's first 15 minutes | In its first 25 | None after a look-up |
| A tick of `PeerTable`, with 1% of the peers down, two runs | | 49 and 68 µs | 159 and 164 µs | 5 µs, and 12 and 19 µs |
| Sockets of the main job: small requests, continuations and bytes, each way | Two ends take 24 kB with TLS, and 7 kB without | 3,600, in 43 MB | 12,000, in 144 MB | Two thirds |
| Their handshakes after a restart | 6.5 to 9.5 ms for two ends, in cold code | 12 to 17 core-seconds | 39 to 57 | Two thirds |

## The changes

- **The preferred leader is presumed to lead** if it has just said that its replica has a leader. A call's look-up goes to it first, so it nearly always has. That is newer evidence than a remembered leader, which could be hours old. A wrong guess costs one refusal. Forgetting a shard
  is therefore free, and the notes can be bounded.
- **A tick looks only at peers that owe an answer, are in trouble or are watched.** It was 0.16% of a core at most, so this was no wall.
- **Up to 32 continuations and claims in 20 s share the connection for small requests.** Among 600 nodes a pair exchanges about six. A busier pair gets the lane's own connection as before, so floods keep [their lower priority](26-lanes-reach-the-switch.md). The cost is that
  the trickle has the priority of commits: 40,000 a second of 40 KiB are 0.9 Gbit/s for each of 15 racks.

## Wrong guesses

- **Eight sockets a peer.** Lanes open only on use, and consensus needs only witnesses and the other holders. [600 real nodes](1827-the-new-commit-on-600-nodes.md) had under five, and 240 with the mix of phones had 6.4.
- **Eight continuations in 20 s were to be enough.** On those 240 machines a call sent 2.5 requests on that lane, where one was assumed, so nearly every pair would have opened it in the end. There, too, each call at first asked once who leads.
- **A breaker for each shard** [had already gone](3480-one-table-of-peers.md). Its tick looks at the groups of this node and of peers in trouble, for about 1% of a core at 500 groups. A year on, that would be 3% to 4%.
- **Stale load reports.** By reading only: once queues are usual, placement asks any holder that has not spoken within 50 ms, so a long leg's figures do not age with the cluster. A short leg goes by old ones, and each gateway learns by one call that a node is swamped.

## Asking fewer bystanders

On 240 full machines placement asked 4.7 peers for each call, and on 24 only 1.7, since a bystander that has not been heard lately counts as idle. A throwaway model of 240 nodes of 8 cores tried giving it the waits that the last four bystanders quoted. One seed each:

| An unheard bystander counts as | Bystanders asked at 1.1 times capacity | At capacity: asked, and the median wait |
|---|---|---|
| **Idle, as now** | 2.0, and 1% of calls go there | 0.61, 32 ms |
| The least of the four, draining | 1.5 | Not run |
| Their mean, draining | 1.4 | Not run |
| The least of the four, for 250 ms | 1.3 | 0.64, 43 ms |

The best saves 0.7 of a call's 20 requests, only in overload, and lengthens waits at capacity. So none was built.

## What stands in the way

Sockets still grow with the peers, since any gateway calls any holder directly. Neither way out was built:

| Option | Why not |
|---|---|
| A cap on sockets | Calls spread evenly over the peers, so most would then pay a handshake, which costs as much as a small call |
| One socket for both directions | It halves them again, but two nodes that dial at once must agree, and silence is judged by the end that dialled |
