# Steps that waited for a dead shard held up all other workflows

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows had 5,000 children wait for a shard. No other workflow of their home ended in 60 s.

## Cause

The dispatcher always began at the oldest ready row, and saw only 4,096.

## Fix

A step that cannot be sent is put off to a queue of its own. That is gone through in turn, is sure of a quarter of the places, and never takes more than three quarters.

## What else was considered

A cursor in memory over the one queue. Each step of a healthy workflow would then wait for a whole pass over the blocked ones.

## Test

`WorkflowDispatcherTest.stepsThatCannotBeSentHoldUpNoOtherAndGoOnOnceTheyCan`.

## Cost

One commit for each step that is refused for the first time.
