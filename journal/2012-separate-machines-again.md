# Separate machines again

> Decision, [testing](areas/testing.md).

## The questions

1. [600 nodes](1827-the-new-commit-on-600-nodes.md) waited far longer than before, and did not carry 40,000 calls a second under churn. Nodes on one machine have since shown why a trivial call waits. Does the mended code carry that load?
   The collapse never showed on one machine, so this takes the same 108.
2. Cores now go to the call with the least slack. Does that lift goodput at [the real shape](1826-the-real-shape.md) to 8.3 a core, and does 80% of it hold through a whole bad quarter of an hour? That takes 24 machines and three for clients.

## 1. Not asked

Six nodes on one machine showed that [9bf91d57 waits as long](2041-where-a-trivial-call-waits.md), and the mending took off a third at best. That could not cure a collapse, so 108 machines were not borrowed for it. The miss stands.

That work also showed that `driftwood load` never routed its ids. Every run on separate machines has made three commits a call, where the shipped clients and `bench media` make one. It now has `--routed-keys`.

## 2. The real shape

The set-up was [as before](1826-the-real-shape.md#the-set-up), with routed ids and a merge of the branches that became e7dd6233. Three things differed. The data was in a larger folder, where a loss of power keeps unsynced writes.
By my mistake the uplinks were between groups of four machines that were not the nodes' racks. And these were other machines, 13 of them Zen 3 and 11 Zen 4, of which one lost a quarter of its cores to its host.

| Offered in the mix of phones, for 20 or 40 s | 1,000 | 1,250 | 1,450 | 1,600 | 1,750 | 1,900 |
|---|---|---|---|---|---|---|
| On time | 99.9% | 94.5% | 77.9% | 74.8% | 64.7% | 58.2% |
| On time, a second | 996 | 1,190 | 1,132 | 1,185 | 1,136 | 1,100 |

So goodput was between 5.2 and 6.5 a core, and **lower than before,** when 1,550 a second all succeeded. The cores were 99% busy, at 160 ms a call. With plain ids, 1,400 a second gave 970 successes and 690 on time.
No older code ran on these machines, so this run cannot tell slower machines from slower code. [The comparison on one machine](../docs/benchmarks.md#the-figures) is the one to go by.

### A bad quarter of an hour, at 900 a second

| Event | On time, in windows of 10 s |
|---|---|
| A node loses power for 30 s, four times | At least 99.0% |
| Two disks at 20 MiB/s and 50 operations a second, for a minute | 96.9%, and then **98.1% to 99.1%.** 57 calls timed out |
| 6,000 calls a second for ranges of one small object, for a minute | At least 99.8% of the others |
| A rack is cut off for three minutes | 91.5%, 98.6%, and then 100% |
| A node of another rack loses power meanwhile | **86% to 92%** for 40 s, while the shards that needed both had no majority. Their clients sent again |
| The last five minutes, which had no fault | At least 99.98% |

The viral calls themselves were all on time from their twentieth second. Before that 0%, 1% and 78% were, and their one cold client failed to send a third.
No output was wrong, of 17,560 that were read back. The checker found no promise broken in a history of 1% of the calls, whose slowest outcome came 7.4 s after its acceptance, counting only time with a majority.
Some clients waited 60 s, which is probably their own timeout for a node that had gone silent.
