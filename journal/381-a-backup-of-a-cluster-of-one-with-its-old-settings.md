# A backup of a cluster of one is not caught if its settings are restored too

## How it showed

It was the remainder of [entry 153](153-a-backup-of-a-cluster-of-one.md). In a test, the first node of a cluster that has grown starts on such a backup after a power cut, and serves a read that lacks a saved write.

## Cause

Its disk names no witnesses, its map no peers, its settings no seeds, and its machine remembers nothing.

## Fix

None, and no code was tried. Until another node calls it, all that this node can see is the same as in a cluster of one after a power cut. So any rule that stops it would also
stop every cluster of one after each reboot, until an operator ran `trust`. That would be safe, and was not chosen.

## Test

`WitnessLimitsTest.aBackupFromBeforeTheClusterGrewLosesNothingThoughItNamesNoSeeds` is expected to fail.

## Cost

None.
