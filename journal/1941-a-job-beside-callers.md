# A job beside callers

> Decision, [load](areas/load.md).

The aims: on an idle cluster a job reaches 95% of saturated throughput, with under 2% of its photos' bytes crossing racks. Beside callers at half of
capacity, 99% of them are on time, and their median wait at most doubles.

All figures are from `bench jobs --short --storage 4 --compute 0 --racks 4 --cores 1 --objects 40 --median-size 2m --seed 5 --measure 7`, on four cores that the load
generator shared, of a host whose disk other work was loading. Saturated throughput ranged from 91 to 165 a second within a run, so they are rough. With
photos of 6 MiB, the copies would have taken about 29 GiB. I stopped that run, and the benchmark now refuses such a size.

## Callers

| Design | Callers' median wait | Times theirs alone | The job's share of saturated throughput |
|---|---|---|---|
| As a trigger: four sends a core, at a sixty-fourth of the weight | 252, 143 ms | 6.1, 3.5 | 35%, 49% |
| Its turns are also due 2 s later | 145 ms | 3.5 | 44% |
| A caller's turn also starts at once beside a background one | 146, 159 ms | 3.6, 3.9 | 43%, 39% |
| One send a core while the node has callers | 108, 133 ms | 1.4, 2.4 | 20%, 40% |
| **The same, and it rests after a send for as long as that took** | 53 ms | 1.6 | 19% |

Of the fourth design's runs, the first met a slow disk, and the second had `--plain-keys`. In the one run of the last design, five calls were refused, so just under 99% were on
time. I did not find out why. In the other runs of the table all were.

A second run of the second design met a stall of the host's disk of over two minutes. 80% of its calls were on time, and the job still made every output.

I expected priority in the worker pool to be the cure, and it changed nothing. Of the 29 ms of CPU that a call took, 20 were the platform's, on threads that the
kernel shares out evenly. There a caller waits in proportion to all that is in flight, whatever its priority. So the limit has to be on what is in flight. The two
designs for the pool were a line each, and were not committed. The price is that a job leaves some of the cores idle while there are callers.

## Idle

The job reached 75%, 75% and 72% of the callers' throughput, which misses the aim. It took 34 to 37 ms of CPU for a photo, and a caller 23 to 28. A caller's id is routed to
its output, which makes one commit, while a job's must be routed to its source, which makes three. Against callers who make three too (`--plain-keys`), it reached 131% in one run, in which
it took 25 ms for a photo and they 32. So the runs vary by as much as the gap. Between 0.81% and 0.86% of the photos' bytes crossed racks.

## Under faults

- `JobUnderFaultsTest` with 100,000 objects: each had one append, across splits from four shards, a kill, a pause and a kill of every node. It took 306 s with the uploads.
- `chaos --traffic jobs --seed 52001 --minutes 2 --storage 4 --compute 0 --rate 10` kept every promise, with 719 invocations by jobs and 1,075 posts.
- With the receiver refusing for a minute and a node killed, all 40 notices had arrived 15 s after it came back. A rollback took 2.5 s.

## A wrong guess about ranges

I took a shard's range in `ApplyContext` for its share of the hashes. A shard that has never split has the whole range there. So every rate was multiplied by the
number of shards, and at the first split all shards but one lost their count of successes: 1,398 of 1,500, though every object had its one append. The simulation begins with one
shard, and could not see it. `JobUnderFaultsTest` did, at its first run.
