# The new commit on 600 nodes

> Decision, [testing](areas/testing.md).

## The question

The runs of 600 nodes are from before commits had rounds and witnesses, and one broke the first promise. Do 600 nodes carry 40,000 small calls a second under churn, and is every accepted invocation answered in time when all are restarted into that load?
One machine carries 60 nodes at 200 calls a second, and the faults that were found at 600 never showed at 150. So this takes 100 machines of 8 cores with six nodes each, as before, and eight for clients.

## The answer: no

One run of 2789be81, without TLS, with `sample` and an output. Each node had 1⅓ cores. `init` founded the cluster and deployed eight functions in 32 s. No answer was wrong, of 31,878 outputs that were read back.

| Step | Offered | On time | Succeeded | p50 ms | p99 ms |
|---|---|---|---|---|---|
| New nodes, in their first two minutes | 4,000, 10,000, 20,000, 30,000, 40,000 | 77%, 90%, 97%, 68%, 37% | 95% to 99.97% | | |
| Warm | 10,000 for 10 s | 100% | 100% | 172 | 494 |
| | 30,000 for 20 s | 98.2% | 100% | 393 | 1,180 |
| A node is killed every 5 s, and started 30 s later | 40,000, the first 20 s | 94.0% | 99.99% | 514 | 1,737 |
| | The next 20 s | 8.2% | 89.7% | 1,589 | 5,341 |
| | The last 20 s | 15.1% | 92.8% | 1,352 | 3,457 |
| All are killed, and ready 17 s or more before the load | 40,000, three times 20 s | 0.2%, 0.9%, 4.1% | 16%, 46%, 68% | 2,540 to 1,589 | 9,372 to 4,112 |

Under churn 700 of 2.4 million invocations timed out, and after the restart 11. The longest wait for a success was 43 s, resends included.
Histories of 0.5% of the calls kept ANSWER: after the restart, the slowest outcome came 10.6 s after its acceptance. The restart broke ISOLATED and PROGRESS, by refusing and being late.
With several racks impaired the checker cannot tell which shards have a majority, so under churn it does not show the 30 s.

The machines used 590 to 700 of their 800 cores, or about 16 core-ms a call. The median node had 0.8 of a core, so about a quarter went outside the nodes, where the network's tunnels run.
[Run H](1828-the-earlier-runs-on-separate-machines.md) took 15 core-ms at that rate with a p99 of 383 ms. So the cost is about the same, and the waits are far longer: a trivial call's median is 172 ms at a quarter of the load. I did not trace that.
One candidate is that rounds of witnesses are shared while functions queue for cores, which on nodes this small may be most of the time. These machines were not timed, and 9bf91d57 was not run on them.

An idle node used 0.041 of a core, 139 threads, 383 MiB and 725 descriptors. Under load the median had up to 3,450 descriptors, and none used more than 954 MiB.
