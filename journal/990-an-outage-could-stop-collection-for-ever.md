# An outage, or what looked like one, could stop collection for ever

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 765](765-a-long-outage-outlasts-what-an-invocation-read.md). In a test, a healthy shard never forgot a replaced version while another shard stayed down. By reading, the same followed from an absent map, two starved holders,
a lone node's slow disk, or one doubtful look in every minute. Only a disk with less than twice its reserve free was emptied. One with 3 GiB free would refuse an object of 4 GiB, however much was deleted.

Also by reading, a new node took its whole wait for a first replica for an outage. With a short `store.keep_replaced`, a healthy new cluster then collected nothing for as long again, up to a minute.

## Cause

The hold had no bound, and a node must assume an outage whenever it is in doubt.

## Fix

In an outage a version is kept twelve times as long as usual, two hours by default, and no longer. A node begins to watch when it gets its first replica.

## Test

`CollectionInAnOutageTest.itIsCollectedInTheEndThoughThatShardNeverReturns` was seen to fail without the bound. `RecentOutagesTest.theWaitForAFirstReplicaIsNone` has the times of a new node, but not the call in `Upkeep`.

## Cost

An outage that outlasts the bound can again fail a suspended invocation as `version_gone`, with its writes listed. The README's entry says so. Only pins could serve both promises in full.

## What was tried against it

A reviewer checked the rewritten `CollectionInAnOutageTest`. Its cases fail without the hold, without the bound, and without a filling holder's own tick. But they passed with a hold of three lives in place of twelve,
so `itIsKeptForElevenTimesItsUsualLife` was added, which does not.
