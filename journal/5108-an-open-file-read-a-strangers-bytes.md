# After a checkpoint, an open file read a stranger's bytes

> Bug, [continuations](areas/continuations.md).

## How it showed

An outside test of workflows wrote a scratch object, opened it and deleted it. After a checkpoint it read what another client had put under that name.

## Cause

The descriptor held a version number that was never committed, so the next writer got it.

## Fix

A checkpoint names the versions that are open. For each that the overlay would not commit, the continuation takes the bytes, or a mark that it is gone if the state would pass 16 MiB.

## What else was considered

Committing a deletion, to use the numbers up. The read would then fail, and a name that only came and went would need a grant.

## Test

`StepsBesideRivalsTest`.

## Cost

Those bytes are part of the state. A continuation that V51 saved cannot tell which of its versions were committed, and resumes as it was.
