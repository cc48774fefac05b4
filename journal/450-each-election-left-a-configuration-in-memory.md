# Each election left a configuration in memory

> Bug, [load](areas/load.md).

## How it showed

In the class histograms of [a soak](451-what-grew-in-the-soak.md), Ratis's configurations on one node only ever rose, from 50 to 87 in twenty minutes on a machine that was busy enough to cause elections.

## Cause

Each new leader appends a configuration. Ratis keeps them all in a map, from which it removes only those of a tail that is cut. So a replica grew a little with each election, until it was next opened.

## Fix

The upkeep drops those before the last one that has been applied. No log is cut back that far.

## Test

`ElectionsTest.electionsLeaveNoConfigurationsBehindInMemory` was seen to fail without the fix. The soak was not run again with it.

## Cost

Two more of Ratis's private fields are reached.

## What was tried against it

A second reader went through each way in which Ratis removes a configuration. It refuses an append that begins at or below its commit index, and cuts only a tail that has not been applied, so the one that is kept stays. Nothing was found.
