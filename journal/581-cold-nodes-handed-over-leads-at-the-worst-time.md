# Cold nodes handed over leads at the worst time

> Bug, [load](areas/load.md).

## How it showed

After six nodes had restarted on crowded cores, some 15 hand-overs failed within eight seconds of the first elections. Each held up its shard's writes, while invocations from before the restart were running out of time.

## Cause

A node takes back its leads once it lags no more than its peers, which is true when all are equally slow. A hand-over between such nodes outlasts its 0.8 s.

## Fix

A node takes back no lead until it has warmed up, and the invocations that its homes had at its start have ended. Nor does it take one from a node that is merely swamped, as cold nodes are in turn. It still takes one from a node that is leaving, damaged or full, and stands in elections.

## Test

`ColdNodesTest.aNodeTakesALeadBackOnlyOnceItIsWarm`, which fails without the fix. No test covers the line in `Node` that says when a node is cold. [Journal 509](509-cold-nodes-end-invocations-late.md) has the runs.

## Cost

Leads stay uneven for up to 8 s longer after a start, and up to 30 s if there are such invocations.
