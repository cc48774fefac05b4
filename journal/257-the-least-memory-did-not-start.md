# A node with the least memory did not start

> Bug, [clients](areas/clients.md).

## How it showed

With `memory = 512m`, which the documents allow, a node refused to start and advised the command that had been used.

## Cause

The plan demanded 192 KiB for each part of a budget, so that the lane for consensus can take the largest entry. 512 MiB gives 180 to 188.
My first guess was that only the JVM's rounding of the heap was to blame. Allowing for that changed nothing.

## Fix

The largest entry needs 152 KiB for each part, so the least is now 160.

## Test

`MemoryPlanTest`, which fails on the old code, and `LeastMemoryTest`, in which three such nodes store an object and run a function. The first
reproduction starts.

## Cost

None.

## What was tried against it

A second reader saw `LeastMemoryTest` fail with the old least part put back.
