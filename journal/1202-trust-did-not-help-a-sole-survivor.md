# `trust` did not help a revived node that had restarted alone

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools found it: see [entry 1140](1140-a-revived-node-waits-after-a-restart.md).

## Cause

A trusted disk chooses new witnesses, and could go without any only if `revive` had named every candidate since the process began.

## Fix

A trusted node that is the only voter of all its groups, by their own logs, goes without witnesses until a candidate answers. Nobody else counts on its promises, so it is like a cluster of one.
That avoids both dangers of entry 1140. A node that is only cut off shares its groups, and still needs a witness. And nothing is saved, so there are no names to go stale.

## Test

`WitnessProtocolTest.trustEndsTheWaitOfASoleSurvivorThatHasRestarted`, whose scripted node now says that it votes alone, and the same after a reboot. Both were seen to fail without the fix. Two more guard the limits above.
A real survivor of three served within a second of `trust`, after a restart and after a reboot, and then grew to three again with every object.

## Cost

Such a node needs `trust`, or the same `revive`, after each restart until others have joined.

## What was tried against it

A tester trusted a real last node of three before `revive`, and writes still got 503. After `revive`, `trust` ended its wait after a restart and after a reboot. The two old disks then returned, and all 60 objects were right.
