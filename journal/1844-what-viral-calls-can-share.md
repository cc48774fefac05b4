# What viral calls can share

> Decision, [load](areas/load.md).

## The problem

Calls for one photo that differ only in their outputs should be served at 6,000 a second on 24 cores, which is 4 ms each. In [a lab of three cores](1840-a-surge-waits-behind-everybody-else.md) that is 750 a second.

Once thumbnails were made from kept intermediates, only 176 to 427 of those were served. We first blamed the short backlog of a flood, but lifting it changed nothing. A profile showed that the calls had stopped sharing:
such a thumbnail computes for about 4 ms, and work of under 5 ms was not thought worth it. A restore costs about 0.1 ms, so the limit is now 1 ms. Seven runs then served 624 to 736 a second, with the cores full and
without the optimising compiler. A backlog of 400 ms in place of 250 served no more, and left 90% of ordinary calls on time beside 2,500 a second, where 250 left 100%, in two runs of each.

## Where the rest goes

| Part of a node's time | Share |
|---|---|
| Applying the record and the output, at each of three replicas | 13% |
| HTTP and admission | 13% |
| The attempt's own thread: finding the prefix, the look-up and preparing the commit | 14% |
| Restoring the prefix, running its end, and resetting the sandbox | 9% |
| Sockets, for clients and peers | 8% |
| Sending and receiving entries | 6% |
| Taking a command in at its leader | 2% |

The calls already share their look-ups, the bytes of their outputs, and the entries of any shard that has several commands waiting. Each still has one message to its home.

| Option, none of them built | Verdict |
|---|---|
| One message for a gateway's commands to one shard | Outputs hash to all shards. With 12 gateways and some tens of shards, a pair sees one command in about 60 ms, so there is nothing to put together |
| One for each pair of nodes | About one command in 20 ms, and one a minute at 600 nodes |
| Send all of a photo's calls to one node first | That adds the message that it saves, and makes that node the limit |
| Keep the outputs of a surge in one shard | Every read of a name would have to look in two places |
