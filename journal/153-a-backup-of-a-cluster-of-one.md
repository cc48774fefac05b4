# A backup from when the cluster had one node passed at any age

> Bug, [replication](areas/replication.md).

## How it showed

The first node of a cluster that had grown was started alone on such a backup. It served stale reads and saved writes that were later gone.

## Cause

The copy named no witnesses and its map had no peers, so it asked nobody.

## Fix

Such a disk must hear from every other address in `cluster.seeds`, even if its machine has not rebooted.

## Test

`RebootsTest.aDiskThatNamesNoWitnessesWaitsForEverySeed`, which fails if the seeds are not asked. The first reproduction now gets 503 from the backup alone, and the saved value with all three up.

## Cost

A cluster of one that names seeds which are not running waits for them, or for `trust`. If the old settings are restored too, and the machine has rebooted, the node knows of nobody to ask.
