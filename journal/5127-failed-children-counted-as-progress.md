# Failed and cancelled children counted as progress

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens cancelled a workflow at 1 of 91, which then showed 91 of 91.

## Cause

The record counted only the children that had ended.

## Fix

It has `children_failed` too, which the console and the command line leave out of the bar and name.

## Test

`WorkflowCommandsTest.theConsoleDestroysNothingByASlipAndSaysNothingFalse`, in Chromium.

## Cost

Children that failed under V51 are not counted.
