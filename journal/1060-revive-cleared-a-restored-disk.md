# `revive` cleared a restored disk, and said that it had revived nothing

> Bug, [replication](areas/replication.md).

## How it showed

A tester of [entry 630](630-a-node-waited-for-witnesses-that-were-given-up.md) showed it twice on three real nodes. One was down during 21 writes. Then the second died, the third was restored from a backup, and the first returned.
The operator named the dead one to `revive`, which answered "Nothing was revived". The two then served version 1 where 22 had been saved, and gave out the versions between for other bytes. Before that entry's fix they answered 503.

## Cause

Every waiting node took the word that its witnesses were gone, also one whose disk had yet to be checked. With its lagging peer it was a majority, so the shard carried on in the same era.

## Fix

Only a node whose disk has been checked takes that word. Any other waits for `trust`, which asks the operator whether it was restored.

## Test

`RebootsTest.namingItsWitnessAsGoneDoesNotClearACopy` was seen to fail without the fix.

## Cost

A rebooted node that revives nothing needs `trust` again, as it did before entry 630.
A node that revives some group still takes the word, whether or not its disk has been checked. By reading, a restored one can then do the same to another of its shards, in a cluster of four or more. [Entry 1125](1125-reviving-one-shard-cleared-an-old-copy-of-another.md) staged and fixed that.

## What was tried against it

Another tester staged the same steps on three real nodes, once. `revive` revived nothing, the restored node went on waiting, and no key was served.
