# A deleted upload was listed as its workflow's failure

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows deleted an upload while a child worked on it. The parent passed `object_deleted` on as its own fault, which was listed.

## Cause

The event was settled by the root's fault alone.

## Fix

The workflow notes that the platform rejected one of its steps for the deletion. If it then fails, it ends as `object_deleted`.

## Test

`WorkflowEventTest.aDeletionThatAChildMetIsNotListed`.

## Cost

None.
