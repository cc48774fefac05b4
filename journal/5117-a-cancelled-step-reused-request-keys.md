# A cancelled step reused the keys of a step that had timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows found it by reading.

## Cause

A step's keys followed from its checkpoint alone, though a cancelled step goes another way from there. A service would have taken its first request for a repeat.

## Fix

The keys of a cancelled step differ.

## Test

`WorkflowDispatcherTest.aCancelledStepHasOtherKeysForItsRequestsThanOneThatTimedOutBeforeIt`.

## Cost

None.
