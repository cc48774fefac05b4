# Running and failed workflows vanished from the console

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens started 50 newer ones.

## Cause

It showed one page, and did not say that there were more.

## Fix

It also shows the running and failed ones of three further pages, says so, and has a button to look further.

## Test

`WorkflowCommandsTest.theConsoleDestroysNothingByASlipAndSaysNothingFalse`, in Chromium.

## Cost

Up to four listings for each refresh.
