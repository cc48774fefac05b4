# One wrong wall clock destroyed workflows

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows, and one that checked clients' records, ran a node 40 days ahead or two days behind. Workflows were forgotten within seconds of their end, and running ones failed as `workflow_limit`.

## Cause

Retention and the limit on age compared the wall clocks of different nodes. A sleep that a fast node had dated would also have lasted 40 days.

## Fix

Each shard has a `WorkflowClock`, which its leader moves on by the time that it has seen pass. Ends and starts are dated by it. A sleep ends when the leader's wall clock says so, or else when this clock does.

## What else was considered

The periods by which records expire: their length follows a setting, so they cannot measure 30 days. Sleeping by the shard's clock alone: an outage would prolong every sleep, and short sleeps would need a commit for each tick.

## Test

`WorkflowDispatcherTest.aWrongWallClockNeitherForgetsAWorkflowNorAgesItNorProlongsItsSleep` and `theShardsClockEndsNoSleepEarlyAndForgetsNoWorkflowEarly`.

## Cost

A shard that has workflows commits once a minute, and every 5 s while one sleeps. Those from before the upgrade age from the upgrade. A leader whose wall clock is ahead still ends sleeps early.
