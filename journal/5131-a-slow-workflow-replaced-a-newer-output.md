# A slow workflow replaced an output that was made from a newer input

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows found it in `convert`. Any workflow that reads in one step and writes in another had the gap.

## Cause

A commit named only its own step's inputs.

## Fix

A member keeps the newest version that it has found of each object. A child starts with its parent's, and hands its own back when it succeeds. They count as inputs of later writes. If the output is known to be from a later version of one, and that has indeed changed, the step is rejected, since running it again could not help. Looking at the object again renews it.

## What else was considered

Failing whenever an input has changed, which would stop every workflow that reads a busy object. One list for the whole workflow, which would make each child depend on its siblings' objects.

## Test

`WorkflowsTest.aSlowWorkflowReplacesNoOutputThatIsFromALaterVersionOfWhatItOrItsChildRead`.

## Cost

Up to 2 KiB in each step's record and each member's row. Only the first 32 objects are kept, and an output whose inputs cannot be listed is not protected. A workflow that means to overwrite must look at its input again.

## What the first version got wrong

An outside test of this fix had children raise a counter that their parent had read. The parent was rejected for their writes, because a child only dropped what it had written. It now hands that back as written, also if it fails later. An object that was found missing was not kept either, so a slow workflow could delete a newer output. `WorkflowInputsTest` shows both. What was only listed, or read by a step that failed, was [still not kept](6700-a-slow-workflow-needs-no-bound.md).
