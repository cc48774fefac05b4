# A step whose commit was rejected started its children

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows had a step copy an object and call a child that deletes the original. The commit was rejected, the child ran, and both were gone.

## Cause

`RunTransaction.failed` added a fault to the ending and kept its wait, and the ledger suspended on any wait. An ending that had lost writes kept it too.

## Fix

The ledger sees an ending only as a `StepEnd`, which is a fault, a result or a wait. A failed commit also drops the wait and the requests.

## What else was considered

A `oneof` in `Ending` would say it in the format. But logged commands have both fields, and a `oneof` would parse those as a wait without a fault.

## Test

`WorkflowDispatcherTest.aStepWhoseCommitIsRejectedStartsNoChildAndIsRetriedFromItsStart`.

## Cost

None.
