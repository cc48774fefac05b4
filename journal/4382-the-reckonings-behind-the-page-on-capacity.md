# The reckonings behind the page on capacity

> Decision, [load](areas/load.md).

The page had grown to 1,900 words, and a buyer had to read past six clusters to learn what to buy. It now begins with that, and gives each present figure once. These are the runs, simulations and calculations that left it, as they stood at 54b080bd.

## Measured on separate machines

These ran with `reuse = off`, on virtual machines that shared their hosts. Their speeds differed by up to a factor of two, and their network took some of their cores.
Each figure is from one run of 15 to 60 s. No output that was read back was wrong.

| Cluster | Figure | Aim | Measured | a37c69a0 |
|---|---|---|---|---|
| [24 nodes of 8 cores](4023-where-scale-stands.md), fcc7dbaf4, with TLS, from disk, and 2 Gbit/s for each rack of four | Goodput for each core, in the mix of phones | 8.3 | **8.55 and 8.1,** or 63% of the native codecs' limit | 6.9 |
| | In the real mix | | 8.0 | 5.3 |
| | In each, with `intermediates` | | 11.9 and 8.3 | |
| | On time in the worst 10 s at 80% of goodput, while a node crashes | 99% | 99.1% | |
| | The same with a viral object | 99% | **95%** | |
| | With two slow disks, and then a crash too | 99% | **95% and 69%** | |
| | While a rack is lost | 99% | **89%** | |
| | What twice the load leaves of goodput | 0.9 | 0.91, and **0.82** at first | |
| [24 quicker machines](4020-twenty-four-machines-beside-the-last-release.md), 5920e76a | Goodput for each core, in the mix of phones | 8.3 | 8.8 | 6.8 |
| [240 machines of 8 cores](3801-where-the-time-goes-on-240-machines.md), ea82c902, whose hosts took 13% of their cores | The same | 8.3 | **3.7.** At 4.7, 98.9% were on time | |
| | On time at 5.3 a core, while 2% of nodes crash a minute | 99% | **98.1%.** Two very slow machines refused 1% | |
| [600 nodes of 1⅓ cores](1827-the-new-commit-on-600-nodes.md), 2789be81, plain ids | Small calls on time at 30,000 a second | | 98.2% | |
| | The same at 40,000, while a node crashes every 5 s | 99% | **8% to 94%,** and at least 90% succeed | |
| | Calls that succeed when all are restarted into that load | | **16%, and 68% after 40 s.** Nearly all the rest are refused | |
| | An idle node | | 0.04 of a core, and 383 MiB | |

So after restarting a whole cluster, raise its load over a few minutes. [Earlier runs](1828-the-earlier-runs-on-separate-machines.md) are in the journal.

## Simulated

`BalancingTest` and `ChurnTest` drive the real map and planner, with 40 nodes to a rack. `-Dnodes=2000` sets the size.

| | 600 nodes | 2,000 nodes |
|---|---|---|
| Skew: replicas, and leaders, on any two nodes differ by | at most 1, of 12 and of 4 | the same |
| Replicas copied over the least possible: a join, a loss, a new disk, a rack's loss | 11/11, 12/12, 12/12, 480/480 | the same |
| The whole map, sent once to a new node | 115 kB | 397 kB |
| Map sent to each node for those four changes | 2.5, 2.2, 1.8 and 63 kB | 3.4, 2.3, 1.9 and 83 kB |
| 2% crash a minute, for 35 s: the time that a shard lacks a majority | 0.040%: twice a day, for 18 s | 0.040% |
| With 2% a day lost too, and repaired in 2.4 hours | 0.056% | 0.055% |
| The time that *some* shard lacks one, without and with losses | 54% and 64% | 92% and 97% |
| The time that the map's group lacks one | 0.002% | 0.001% to 0.003% |

Shards are ranges of a good hash, so a node's data follows its replicas: one more is 8% more. A crash moves no data
and changes no map. Work that needs every shard [waits only for those that have not answered](3771-a-sweep-remembers-which-shards-have-answered.md), so it takes about as long as one outage.
Functions' names are not affected, since [the catalog](../docs/architecture.md#the-catalog) depends on no single shard.

## As the cluster grows

Each unit cost was measured in one process, and multiplied for a node that serves 67 calls a second.

| On each node | 600 nodes | 2,000 nodes |
|---|---|---|
| Sockets: for small requests and for bytes, each way, and more with those that share its shards | 2,500 | 8,100 |
| Their heap, with TLS | 30 MB | 100 MB |
| TLS handshakes after a restart, in cold code, [as run](4022-a-node-that-starts-among-thousands.md) | 20 core-seconds | Over 60 |
| Notes on shards | At most 3 MB | The same |
| Watching its peers, with 1% of them down | 0.005% of a core | 0.02% |

## As the data grows

A shard splits at 512 GiB, so a node's replicas multiply. These are three idle nodes on one machine, without the JIT's time, in one or two runs each:

| Replicas on a node | 12 | 100 | 192 | 500 |
|---|---|---|---|---|
| Of one core | 3% | 7% to 8% | 14% | 16% to 32% |
| Memory | 320 MiB | 560 MiB | 820 MiB | 1,930 MiB |
| Threads, and descriptors | 110, 280 | 530, 1,170 | 960, 2,090 | 2,390, 5,340 |

The next table is calculated for a year of thumbnails at 40,000 a second. The map's times are of the real code on one core.

| | 600 nodes, 90 million objects | 2,000 nodes, a billion |
|---|---|---|
| On each node | 57 TiB, in 192 replicas of 305 GiB | 27 TiB, in 96 of 290 GiB |
| Repair of one replica at 205 MiB/s | 25 minutes | 24 minutes |
| Scrubbing in a week | 99 MiB/s | 47 MiB/s |
| Shards, and the whole map | 38,400, 1.6 MB | 64,000, 2.8 MB |
| One change of the map, at each node | 0.2 s | 0.2 s |
| Planning after a loss, and after a join | 0.2 s, 0.4 s | 0.3 s, 0.8 s |

Outputs of up to 256 KiB are rows, so they all need room in `data_dir`, and half as much again for splits.

## Calculated: the chance of losing data

Twelve nodes share the repair of a lost disk of 3.3 TiB. One receiver [was measured](1884-rewrites-rest-and-repair-was-mismeasured.md) at 498 MiB/s, so the table's rates leave
room for busy disks and links. For 600 nodes, each cell gives the shards that lose two copies in a year, and the chance that any loses all three. It
assumes independent losses, the default `cluster.lost_after`, and an operator who [revives](../docs/recovery.md#when-two-of-three-disks-are-lost) within an hour.

| Each receiver fetches | A copy is missing for | If 2% of disks are lost a day | If 4% are lost a year |
|---|---|---|---|
| 64 MiB/s | 86 minutes | 125, and 21% | 0.0038, and 4e-08 |
| 205 MiB/s | 34 minutes | 50, and 6% | 0.0015, and 9e-09 |
