# A scratch object broke the next step

> Bug, [continuations](areas/continuations.md).

## How it showed

An outside test of the runtime wrote, read and deleted one name in each step. If the second text was shorter, every attempt broke.

## Cause

The windows of `ReadAhead` were saved, and matched the next step's version, which had the same number.

## Fix

Each step begins without windows. That happens on resuming, so it covers what V51 saved.

## Test

`StepsBesideRivalsTest`.

## Cost

None, since their bytes were never saved.
