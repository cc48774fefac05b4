# Starved nodes end invocations late (partly mended)

> Bug, [load](areas/load.md).

## How it showed

With under 0.08 of a core for each holder of a shard, outcomes took up to 49 s (`./driftwood chaos --faults starve --seed 9124`).

## Cause

The home gives up after 8 s. For an invocation that has written, that takes three commits in a row: closing, settling the last write, and the failure. A commit that took over
2.5 s [was never confirmed](506-a-slow-commit-was-never-confirmed.md), so the ending began again and again.

## Fix

A starved group's commits are now waited for, for up to 6 s each, and three of those fit into the 30 s.

**Still open:** slower commits than that. None of the three can go. A failure must list exactly what was written, so the last write must be settled first, and before that
no attempt may be left able to begin another. Giving up sooner only moves the limit, since a node can always be given less. The least share of a core that now
keeps the promise was not measured, and the campaign was not run again.

## Test

`SlowShardsTest.itEndsInTimeOnNodesThatTakeEightSecondsForACommit` is expected to fail. It plays the slow commits on a clock of its own.

## Cost

See entry 506.

## What was tried against it

A second reader found that settling the last write was [still given up on after 3 s](506-a-slow-commit-was-never-confirmed.md). That is mended, and each step of an ending now waits 10 s. No starved cluster was measured.
