# One retry resumed a workflow twice

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of the clients paused a node that held a retry. The client resent it elsewhere and was told of a second failure. The node then woke, and resumed the workflow again.

## Cause

A retry or a cancel named only the workflow.

## Fix

A record names its `run`, both requests take that, and the clients and the console send it. A retry of a run that was retried already does nothing.

## Test

`WorkflowsTest.aRetryOrACancelThatNamesItsRunReachesNoLaterOne` and `WorkflowDispatcherTest.aCancelThatWasHeldUpDoesNotReachALaterRun`.

## Cost

The clients look the workflow up first. A request without `run` is for whichever run it meets, as before.
