# A slip in the console cancelled a workflow for good

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens clicked twice on Retry, and hit the Cancel that took its place. A refresh could also move another row under the pointer, and a double click on Start began two workflows.

## Cause

Each click acted at once on whatever was in that spot.

## Fix

A cancel asks first, and names the workflow and its run. The second click of a double click does nothing, and nor does one just after the rows have moved.

## Test

`WorkflowCommandsTest.theConsoleDestroysNothingByASlipAndSaysNothingFalse`, in Chromium.

## Cost

One more click.
