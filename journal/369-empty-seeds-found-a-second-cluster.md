# Seeds that are all empty found a second cluster

## How it showed

The documents admitted it. In a test, three seeds return with empty disks and their old settings while the only other member is down, and found a new cluster.

## Cause

They have the same disks and settings, and hear the same, as at the first founding.

## Fix

This is open, and no fix was tried yet. Founding would have to take a command of an operator, or a mark that is kept outside the data folder.

## Test

`DiscoveryTest.seedsThatAreAllEmptiedWaitForAMemberWithTheSettingsThatTheyHad` is expected to fail.

## Cost

None, since nothing changed.
