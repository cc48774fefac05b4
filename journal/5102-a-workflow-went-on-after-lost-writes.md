# A workflow went on after a revival had lost a step's writes

> Bug, [invocations](areas/invocations.md).

## How it showed

A review of the known limits found it in the manual: the step was listed as failed, and its workflow could succeed.

## Cause

The audit amended only the step's record. A parent could also catch a child's `writes_lost` like any failure.

## Fix

Any step that the platform gives `writes_lost`, at its end or later, marks the workflow. No further step is accepted, sleepers are woken to fail, and an outcome that was already given is amended, with its event.

## Test

`WorkflowDispatcherTest.aStepThatHasLostWritesFailsItsWorkflow`.

## Cost

Such a workflow gets no last step in which to clean up. The audit runs once a second and needs the step's record, so a few steps may still run first, and a loss is not seen after that record has expired. A revived home still fails its sleepers, since it cannot know what it has forgotten.
