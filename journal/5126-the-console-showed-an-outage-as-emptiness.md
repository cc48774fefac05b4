# The console showed an outage as emptiness

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens killed two of three nodes. The console then had no workflows, and one bucket of 0 B, and blamed a healthy node first.

## Cause

Partial answers were drawn as whole ones.

## Fix

Both panels keep their last figures, faded, and say that the present ones are unknown. Nodes that do not answer are named first.

## Test

`WorkflowCommandsTest.theConsoleDestroysNothingByASlipAndSaysNothingFalse`, in Chromium.

## Cost

The buckets' sizes stand still while any shard is unavailable.
