# A long outage outlasted the versions that a suspended invocation read (mostly mended)

> Bug, [invocations](areas/invocations.md).

## How it showed

A check from outside set `store.keep_replaced` to 20 s, and took down a shard that its calls write for 95 s, while their inputs were overwritten. All 24 failed as `version_gone`, with two of their four writes made.

## Cause

A suspension keeps the answers to look-ups, and not the bytes. The replay reads those versions again, but their shards are healthy, and have collected them meanwhile.

## Fix

Every shard keeps replaced versions twelve times as long while any shard lacks a majority, and for a minute afterwards (`RecentOutages`). Its clock runs on, and so do its tickets. That covers an outage of the home too, which pins
could not: a home that is down pins nothing, and pinning before every first write would cost a commit for each object that is read.

A node hears from only a few others, so its own suspicions would not do. It asks the map's leader, which calls every member, who is silent or impaired. If that does not answer, or the node has just started or been paused, it assumes an outage.

**Still open,** in three cases:

- An outage can outlast even that time. The hold at first had no bound, which [was a bug](990-an-outage-could-stop-collection-for-ever.md).
- A holder with less than twice its reserve free has its shard collect as usual. Otherwise one dead shard would in time stop every write. Only pins could keep less, and we did not build them.
- A shard whose holders all answer, but whose disks have stalled, is noticed only by the nodes that have lately called those holders. Probing every shard from every node would grow with the square of the cluster. [Entry 656](656-stalled-disks-did-not-count-as-an-outage.md) has since mended this one.

## Test

`OutlastedVersionsTest` has real nodes, and `CollectionInAnOutageTest` one shard. Both were seen to fail without the fix. The last case of the second is expected to fail. `RecentOutagesTest` has the times.
The simulator's case is gone, since its store only pretends to collect.

## Cost

During an outage, and for a minute after a leader's start, deleted and replaced objects free their space late, unless a disk nears its reserve. Under heavy writes such a disk can refuse some before the space is back.
Each storage node makes two small calls to the map's leader every 10 s.

## What was tried against it

A second reader looked for ways to stop collection for ever, and [found several](990-an-outage-could-stop-collection-for-ever.md). The simulator's case was rightly removed: its store collected on a timer of the test's, so no fix in the real store could make it pass.
