# A replay near the CPU limit failed as `replay_diverged`

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading [the fix that saves a closed file at a stop for CPU time](209-a-closed-file-was-lost.md). A program closes a file, computes for about all of
its CPU time, and renames or removes the file. If an attempt is lost after its write, and only one of it and its replay is stopped in time, they
save different things. The failure then blamed the engine. Its list of writes was true.

## Cause

Where a run is stopped differs from run to run, and since that fix the stop can cause a write.

## Fix

An intent says whether its attempt had used all of its CPU time. A replay that parts from its history at such an intent, or when it has used all
of its own, fails as `cpu_limit`, or as `slow_engine` on a node without native code. One that makes the same write goes on as before.

## Test

`ReplayNearTheCpuLimitTest` runs two scripted attempts against a home. Its three cases of `cpu_limit` were seen to fail without the fix. It runs no guest code.

## Cost

An intent has a new field. A true divergence of an engine at just such a stop would be reported as `cpu_limit`.
