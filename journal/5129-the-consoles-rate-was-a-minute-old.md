# The console's calls a second were a minute old

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens read 0.28 for a minute while sending 10 a second.

## Cause

It divided the last whole minute by 60.

## Fix

It takes the difference between its last two readings.

## Test

`WorkflowCommandsTest.theConsoleDestroysNothingByASlipAndSaysNothingFalse`, in Chromium.

## Cost

There is no rate for the first 5 s.
