# Retrying a trigger's failures missed the half of a shard that split meanwhile

> Bug, [invocations](areas/invocations.md).

## How it showed

A tester of the core found it by reading. In a test, a retry of 20 failures reported 10 and no unreachable shard, and left the others failed. A discard did the same.

## Cause

The gateway asks a shard for its range and its last serial, and then sends the command to the first hash of that range. After a split in between, only the lower half gets it.

## Fix

After the command, the gateway asks for the range again, and sends the same command to whatever is left. Both halves have the serials from before the split, so no later failure is taken.

## Test

`TriggerBacklogsTest` splits a shard before each of the first two commands, and was seen to fail without the fix.

## Cost

One more query of each shard that has failures. If only that query fails, the shard counts as unreachable although its failures were taken.

## What was tried against it

A tester retried 120 failures again and again on three nodes, while asking for five splits. Each retry took all 120, and once the trigger was mended each event was acted on once. Nothing shows that a split fell between a query and its command.
