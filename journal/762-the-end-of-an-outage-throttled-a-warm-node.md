# The end of an outage throttled a warm node

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 580](580-new-calls-competed-with-those-from-before-a-restart.md), by reading and on a fake clock. A node starts while one of its shards has no majority, and serves the other shards for ten minutes.
When that shard returns, the node goes back to one open call for each core, and refuses the rest with 429, whichever shards they need. Its limit then takes 20 s to rise again.

## Cause

The shard's invocations are from before the node's start, and any such invocation began the slow start anew, however long ago that start was. It also gave all of the node's groups the
[long election timeout](583-elections-among-cold-nodes-timed-out.md) of a cold node.

## Fix

Both apply only until the node has been ready for a minute. A first try counted from its start, and so spared a node that had waited for its witnesses and was still cold.

## Test

`SlowStartTest.butTheyDoNotSetBackANodeThatHasLongBeenServing` was seen to fail without the fix, and the case after it with the first try. Both also check the verdict that gives the node its long election timeouts, which now comes from the same call.

## Cost

None.

## What was tried against it

A second reader found no fault by reading, and made the two conditions one.
