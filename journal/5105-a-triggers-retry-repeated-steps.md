# Retrying a trigger's failure repeated a workflow's steps

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows retried a failure that was listed with no writes. A second workflow started, and a log read `AAB`. After `workflow retry` the failure stayed listed, and the log could read `ABAB`.

## Cause

A failed workflow let go of its event, and neither retry knew of the other.

## Fix

An event that is sent again remembers its last delivery. The command that would accept its new invocation finds that workflow, and resumes it instead. A retry of the workflow takes the event off the list, and the workflow is kept while it is listed. Another starts only if the first committed nothing, or with `writes_lost` if the first cannot be resumed or its function has changed.

## What else was considered

Always resuming. A trigger whose function failed in its first step could then never be mended.

## Test

`WorkflowEventTest`.

## Cost

A workflow is not retried while its trigger acts on a later version of the object. A failure from V51 whose workflow is forgotten needs `writes_lost`. Listed failures keep their saved states.
