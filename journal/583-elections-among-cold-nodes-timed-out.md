# Elections among cold nodes timed out

> Bug, [load](areas/load.md).

## How it showed

Seven nodes restarted under load on two cores, in a build that did not take them for starved. For over 20 s after its replicas were open, a node knew no leader for a third of its groups, and their terms kept rising.
Invocations from before the restart were given up on before a second attempt could end.

## Cause

A cold node loads code for each new kind of message, and a vote must be synced and witnessed. But a candidate waited for its votes for at most 1.3 s, and a leader for its followers likewise.
The longer timeout of 5 s was only for nodes that lag more than their peers.

## Fix

A node has that timeout too until it has warmed up, and the invocations that its homes had at its start have ended. No vote, commit or read relies on a timer.

## Test

The first two cases of `ColdNodesTest`, which fail without the fix. [Journal 509](509-cold-nodes-end-invocations-late.md) has the runs.

## Cost

If both followers are cold, replacing a leader that is paused or cut off can take up to 5 s. A split vote beside a silent voter costs up to 3 s.

## What was tried against it

A second reader found that a warm node could get the long timeout again, which is [journal 762](762-the-end-of-an-outage-throttled-a-warm-node.md).
