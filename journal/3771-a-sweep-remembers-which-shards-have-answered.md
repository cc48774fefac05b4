# A sweep remembers which shards have answered

> Decision, [replication](areas/replication.md).

## The problem

Under the brief's churn a shard lacks its majority 0.04% of the time, for 18 s on average and 35 s at most. So one of 2,400 is down 54% of the time, and of [38,400](3770-shards-split-by-size-and-load.md) about fifteen always are.
Work that needs them all gave up after 4 to 10 s, and its repeat began again. Four loops did such work, each with its own way of following splits, and in each 32 shards that were down kept all others from being asked.

## The choice

`ShardSweep` replaces the four loops. It counts hashes, follows splits, and puts a slow shard behind the others. What differs is how long the answers are kept:

| Work | Its answers are kept |
|---|---|
| Starting a job or a trigger's walk, a page of a backup or of deleted objects | In the request, which waits 40 s for a shard |
| A search for failures, and a job's state | In the request, for as long as its `wait` says. The default stays 4 s, since a part of the answer is what an operator wants during an outage |
| A page of an S3 listing | In `AwaitedPages`, which goes on after the request's 503. A resend takes it over |
| Deleting a bucket, versioning and rules | In the bucket's entry, as before |
| A scan | In its cursor, as before. It only lacked a test |

The options were settled by argument:

| Option | Why not |
|---|---|
| Keep any failed page for the next request that looks the same | That may be another client's, which has written since. Only a token, or an SDK's id for its call, shows that a request is a resend |
| Answer an empty page that is truncated | Clients that ask for one key would conclude that a folder is missing |
| Make every listing wait 40 s | An object request must get its error within 10 s |
| Finish a job's start in the background | It could start after its client had cancelled it, and a repeat would miss what was written in between |

## What was shown

Tests take shards down in turn, so that at no moment all are up, and split them meanwhile. They use the real machines on tables in memory. Nothing was run on thousands of real shards.

Six real nodes with 24 shards and 200 objects had two pairs paused in turn, for 15 s each, on a busy machine:

| | 30149166, one run | Now, two runs |
|---|---|---|
| Starting a job | 503 four times | 52 and 53 s, and it acted on all 200 |
| A listing, resent under one id | The fifth try succeeded | The third, both times |
| A search for failures | 4 shards left out | None with `wait=40`, in 13 and 12 s |
| A page of a backup | 503 three times | **503 three times,** and after the fix 32 s |

The backup's listing had worked, but it then looked up each key's metadata, 16 at a time and in order, and so sat out one outage after another. Those look-ups now use the sweep too.

## What stands in the way

- A page of versions still reads its keys' histories in order, so it waits for each of their outages in turn.
- A function's listing is still refused while any shard is down. Its call has only 22 s.
- A backup asks every shard for each 1,000 keys, and among 38,400 each such page would sit out an outage. Give such a bucket an index, or have backups use scans, which needs a list that is not in the order of keys.
