# `bench placement --rows arca` printed a wrong ratio

> Bug, [invocations](areas/invocations.md).

## How it showed

It printed 551 times `pull` where 197 is right (journal 125).

## Cause

A pull waits for 10 s, and a closed loop counted only the calls that ended within the run, after its first fifth.

## Fix

The runs of Arca's case count until their last reply.

## Test

`TrialsTest` counts calls that take as long as their run. It calls a new method, so it cannot run without the fix. The benchmark itself was not run again.

## Cost

These runs now include their ramp and their tail, which lowers a fast rule's figure slightly.

## What was tried against it

A second reader read the test only. It compares two counts, and so does not depend on the speed of the machine.
