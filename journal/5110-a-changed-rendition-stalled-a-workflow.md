# An opened rendition that had changed stalled a workflow

> Bug, [continuations](areas/continuations.md).

## How it showed

An outside test of the runtime replaced a logo while a workflow slept with a rendition of it open. Every attempt at the next step stopped.

## Cause

Any failed read of a rendition counted as a passing fault, but each attempt resumed with the same ETag.

## Fix

A rendition that cannot be made again as it was, or whose source's version is no longer kept, is gone just as an object's version is, and the step fails as `rejected`. An object that was opened in the same step is no longer taken for one from an earlier step, so that attempt is repeated.

## Test

`WorkflowsTest.whatStaysOpenAcrossACheckpointIsNeverMixedWithARivalsWrites`.

## Cost

After a checkpoint, each read of a rendition also reads one byte of its source.
