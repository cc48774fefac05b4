# A run that kills its node before it is accepted is not counted

## How it showed

By reading ([journal 35](35-acceptance-rides-with-the-first-step.md)), and now in the simulator: resends of one id, whose function kills its node, kill more nodes than it has attempts. No way for a function to do that is known.

## Cause

A gateway starts the function before it asks home, so that the acceptance can share a commit with the first step. Nothing records that run.

## Fix

**None: it is open, and no fix was built.** Accepting first would add a commit to every call. It would also end the refusal of calls that need a dead shard, which only running them reveals.
Doing so only after a node has died has the second drawback just when it matters. Neither stops a caller who takes a new id each time.

## Test

`DeadlyFunctionTest` is expected to fail.

## Cost

None.
