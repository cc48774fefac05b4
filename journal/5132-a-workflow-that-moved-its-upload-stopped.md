# A trigger's workflow that moved its upload stopped half-way

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of triggers and jobs had the first step copy and delete the upload. The second step's write was rejected as `object_deleted`, and nothing was listed.

## Cause

Every step required the event's object, also after the workflow's own delete.

## Fix

A step that deletes the object while it is there says so, and later steps no longer require it.

## Test

`WorkflowsTest.aTriggersWorkflowGoesOnAfterDeletingItsOwnObject`.

## Cost

One look-up in that step. A sibling's step that was sent before the delete is still rejected.
