# Saved states escaped their key's share of the disks

> Bug, [invocations](areas/invocations.md).

## How it showed

A review of the known limits found that a key which only invokes could fill the disks with workflows.

## Cause

Only records were counted, and only up to the size of the shard's rows, while a state is a file.

## Fix

Each member's row and state are counted against its key, in a row of their own that has no such cap. The last steps after a cancel are never refused for the share.

## Test

`WorkflowDispatcherTest.aKeyPaysForItsStatesUntilTheyAreDeleted`.

## Cost

A key that is over its share has its workflows wait. States from V51 are not counted. Objects still have no quota.
