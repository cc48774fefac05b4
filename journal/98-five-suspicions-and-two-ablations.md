# Five suspicions, and two mechanisms run without

> Decision, [load](areas/load.md). Were the faults that reviews suspected real? Three of five were, and are mended. The heap levels off.

Reviews had left some faults that were suspected only by reading. Each test below was seen to fail without its fix.

| Suspicion | Found | Now |
|---|---|---|
| A forked task that kills its node is rerun many times | True. Each of five attempts sent it to two other nodes, and then ran it on its own | After one silent loss, and in every attempt but the first, tasks stay with their parent, so each further death costs an attempt (`ForkJoinTest`). Such tasks pull their bytes |
| `Closing` has no backoff on full disks | True: 50 commands in 10 s for each invocation | Recovery begins at most one step a second for each invocation (`ClosingTest`) |
| A write can land in a bucket that was just deleted | True, if it is held up for the 2 s that a deletion takes | The writer looks again after its commit, and puts the bucket back (`WritingTest`) |
| Unknown access keys cause reads of the map | False. A key is looked up only once its secret is proved | `AuthenticatorTest` keeps that so. The holder of a revoked key can cause 20 reads a second at each node |
| The heap grows without bound in a shard's outage | Not seen. It is the log index, which has a bound | |

For the bucket we also weighed a fence in every shard, which would keep the deletion final and cover a writer that dies after its commit. It needs a row for each deleted name, or a
catalog revision in every write, and we did not build it. Putting the bucket back is what a deletion already did when it lost the race.

## The heap levels off

    ./driftwood chaos outage --lose shard --minutes 17 --rate 250 --seed 134 --storage 6 --compute 0 --restarts 0 --no-repairs

We counted the records of Ratis's log index in a histogram of each survivor's heap. They grow until each replica has [the tail that it keeps](../docs/placement.md#memory), outage or not. Earlier runs
had too little load for each shard to get there.

| Minutes into the outage | 0 | 3 | 6 | 9 | 12 | 13 | 15 | 16 |
|---|---|---|---|---|---|---|---|---|
| Live heap of the largest node, MiB | 84 | 93 | 103 | 109 | 114 | 114 | 110 | 114 |
| Its index, in thousands of records | 12 | 46 | 80 | 104 | 111 | 117 | 122 | 128 |

The heaps of all four survivors were flat for the last five minutes. The index's growth fell to a third, and **had not stopped.** A tail of 8,192 entries for each of a node's 10 to 20 replicas bounds it at about 164,000 records.
The machine's disk was full of earlier runs and filled up at the end, so this campaign has no verdict from the checker. In the two outages of 20 minutes in
[entry 95](95-a-dry-run-before-the-first-write.md), which had less load, heaps rose by 7 to 23 MiB and were still rising.

## Folders

Whether a name is a folder was always answered by a listing of every shard. One key on a healthy shard proves that a folder exists, and so does a grant that names it, so those answers no longer need a dead
shard (`DeadShardTest`). That a name is *not* a folder cannot be known without every shard, since keys are spread by their hashes. So `stat`, `unlink` and `rename` of a missing name are still refused in an
outage. Answering "no such file" regardless would be a wrong answer.

## The ablations

| Without | Run | With | Without |
|---|---|---|---|
| `BlockedSends` | A shard down for 3 minutes, 140 clients a second, six nodes of one core. Clients resend to any node | 257 s of CPU, 99.55% on time | 257 s, 99.83% |
| | 700 simulated outages, with such clients | 19,992 accepted calls timed out | 20,460 |
| | 200 simulated outages, with clients that resend to one node every 2 s for ever | 4,484 | 5,825 |
| The share for retries | [The overload campaign](96-the-time-starts-again-after-an-outage.md), with the runs on different machines | FINISHED 14, PROGRESS 99.98% | FINISHED 40, PROGRESS 99.67% |

`BlockedSends` does nothing for clients that spread their resends. It helps those that return to one node, and [triggers](../docs/triggers.md) now do exactly that, so it stays.

The retry budget was removed with the old admission, so we ran without its successor, the flow of retries. The slower machine also broke PROGRESS with it, so this run shows no more than that
removing it is no cure. It stays for invocations that have not written.
