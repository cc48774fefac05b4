# The all-or-nothing commit, checked from outside

> Decision, [testing](areas/testing.md).

## The problem

[The new commit](1520-an-invocation-commits-all-or-nothing.md) was tested by those who wrote it. This check was made by somebody who did not, from
the documents and the HTTP API. It records what clients send and get while seven real nodes fail under load, and judges that record. It shares no
code with `chaos`, and is not in this repository.

## What was changed in the check

Three things followed the new promises. `conflict` took the place of `version_gone` and `replay_diverged`. A failure may list no write. And a call
may be refused at a key that a call of several keys was writing or checking when its home lost its majority. No limit, schedule or errand of the old load changed.

A second stream of two errands a second was added, with these checks. Each but the last has a hand-made bad history that it must catch.

| Promise | How it is judged |
|---|---|
| One moment | Gets, listings, renditions, functions and a trigger watch groups of four keys while they are written. None that begins after one write was seen may miss another |
| No lost update | Writes, reads that were followed by a write, reads under a lock and real time must form a graph without a cycle |
| Told numbers | The size that an append was told, and the one in its record, are where its line ends in the final log. Versions agree with every read |
| Outputs | A slow call that read an old source races a quick one. The outputs' sources must never go back |
| `rename` | Rivals rename one file to names that are used once. The successes must form one chain, which ends at the only file left |
| Locks | No lock is found taken, and none is left |

## The runs

Every run up to this entry is listed. Each had four cores of a host whose load average was between 80 and 370, so they say little about speed. "Failed" counts the accepted calls that the platform failed
although their shards had a majority throughout. The promise is at most 0.1%.

| Code | Faults | Load | Cores busy | Wrong answers | Failed |
|---|---|---|---|---|---|
| 0.2.0 | Pauses | Old | 84% | 0 | Within the promise |
| First version | Kills | Old | 99%, with a second cluster | 0 | 390 of 1,349 |
| First version | Pauses | Both | 80% | 0 | 13 of 395 |
| With refusals at long queues | Splits | Both | 98% | 0 | 131 of 1,347 |
| With turns in order | Mixed | Both | 96% | 0 | 13 of 650 |
| With turns in order | A join and a drain | Both | 98% | 0 | 107 of 1,433 |
| With turns that last, and silent waiters passed over | Pauses, as for 0.2.0 | Old | 93% | 0 | 16 of 352 |

So the answers were right, and progress was not kept. Nearly all the calls that failed make appends that are told their numbers, or take a lock, on keys that get a few calls a second.
In 0.2.0 such an append held its key for one commit. Now it holds it until the whole round has been applied, and a busy node makes that long.
The last run also missed the promise that an outage disturbs only the calls that need it: 12 of 249 others were refused with 429, on cores that were nearly full.

## What was tried by hand

These were right on five nodes: 400 random scripts of writes, appends, deletes, reads, listings and forks, against a model; 9,900 keys and 63 MiB in one call; puts, copies,
completions and listings that meet commits; 40 deletions of a bucket that was being written; told appends among failures, splits and paused leaders; and
large commits through splits, the death of every storage node, and a full disk. On the full disk every call was refused or succeeded, so `disk_full` was not reached.

| Found | Then |
|---|---|
| 16 callers that update three keys in any order: 13 of 64 failed as `conflict` | Mended by taking turns in order: 64 of 64, in at most 3 s |
| 72 SQLite transactions from 12 callers did not end in 100 s | After the same change they ended, in at most 10 s each, and the count was right |
| A size that was learnt from a listing was not checked: 24 increments left 4 | Such a key is now checked |
| Blind puts of the same keys from 16 callers: 4.5 calls a second with four keys, and 1.4 with thirty, where some failed as `conflict` | Open. Each loser plans, stages, aborts and drops before it queues |

A wrong guess: the first finding looked like a deadlock between turns that were taken in different orders. Reruns already took theirs in the order of the names.
But they took only those of the keys that they had lost so far, and a writer that met a reservation waited with its other rows staged.
