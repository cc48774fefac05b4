# `convert` overwrote a newer clip's output

> Bug, [media](areas/media.md).

## How it showed

An outside test of workflows replaced a clip while its last part was encoded, and converted it again. Both succeeded, and the output was the old clip's.

## Cause

The step that joins the parts never looked at the source, so the rule on outputs from older inputs did not apply to it.

## Fix

That step requires the planned version. It thereby has the source as an input, so it is also held back if a later conversion commits first. Other workflows [carry their inputs](5131-a-slow-workflow-replaced-a-newer-output.md).

## Test

`ConvertTest.theStepThatWritesTheOutputRequiresTheVersionThatWasPlanned`.

## Cost

One look-up.
