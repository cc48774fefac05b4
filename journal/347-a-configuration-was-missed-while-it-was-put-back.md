# A node could stop for a configuration that was just being put back

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading. An append that cuts a tail [puts its configurations back](140-a-cut-tail-forgot-a-move.md) under Ratis's monitor. If that thread stalls for as long as a sync takes,
the entry is applied first. Whoever asked for the voters just then found Ratis behind the state, and stopped a sound node.

## Cause

That comparison did not take the monitor.

## Fix

It looks again under the monitor before it stops the node.

## Test

`SoundNodesTest.aConfigurationThatIsAboutToBePutBackIsNotTakenForForgotten` drops and restores the configuration by hand. It was seen to end with status 70 without the fix.

## Cost

None.
