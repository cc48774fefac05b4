# A file that was open across a checkpoint was spliced onto a rival's object

> Bug, [continuations](areas/continuations.md).

## How it showed

An outside test of the runtime replaced an object while a workflow that was writing it slept. The workflow succeeded, and left `the client's own objectA-tail`.

## Cause

A file that has been saved once grows by appends, which had no condition. That is safe only while the same overlay holds its head.

## Fix

An append that stands for a write at an offset requires the pinned version. Only `O_APPEND` appends without a condition.

## What else was considered

Editing the whole file in each later step. A file that grows over many steps would then be written again in each.

## Test

`StepsBesideRivalsTest`, which compares 1,500 random programs beside rivals with a model, and `WorkflowsTest.whatStaysOpenAcrossACheckpointIsNeverMixedWithARivalsWrites`.

## Cost

Such a workflow fails as `conflict`.
