# A former storage node waited for its old witnesses

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools made a storage node a compute node, replaced two of its peers, and made it a storage node again. It waited for ever, and moves to it kept failing.

## Cause

A compute node runs no rounds, so it cannot change its witnesses. Those that it still named had been drained.

## Fix

A node that starts as a compute node with witnesses and no replicas retires as soon as the map says that it stores. It has nothing to lose.
Forgetting the witnesses would have kept its identity, but would have been a second way, beside an operator's word, to leave them without their consent.

## Test

`ChangedRolesTest`, with and without a reboot. Both waited without the fix.

## Cost

Such a node joins once more, as a new member, even if its witnesses are all there. If it is killed in the 0.4 s between saving that map and retiring, it can still wait, and needs `driftwood trust`.

## What was tried against it

On real nodes under load, a tester made a storage node a compute node, rebooted it, made it store again, and then drained it as a compute node. The cluster settled each time, and every saved object was read.

The kill was fixed in [entry 1262](1262-a-kill-hid-that-a-node-had-been-a-compute-node.md).
