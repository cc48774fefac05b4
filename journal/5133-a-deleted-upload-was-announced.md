# A request after the commit was sent for a deleted upload

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of triggers and jobs had a function only tell a service to publish a photo. It did so for 10 of 10 that had been deleted.

## Cause

The object was checked only in commits that write.

## Fix

A request after the commit counts as a write.

## Test

`WorkflowsTest.aTriggersCallSendsNothingAfterItsCommitIfItsObjectHasBeenDeleted`.

## Cost

None, since the object is in the call's home.
