# Every fork of an invocation gave its tasks the same random numbers

> Bug, [continuations](areas/continuations.md).

## How it showed

A script forked two batches of three tasks, and named its outputs with `Math.random`. It wrote six, and three existed.

## Cause

A task's state was the parent's, mixed with the task's index alone, and a fork does not change the parent's state.

## Fix

`Entropy.branch` also mixes in which of the parent's effects the fork is. That count already travels, and is the same in a replay and
for a caller that takes over a shared prefix. Advancing the parent's state would not do, because such a caller replaces it with its own seed.

## Test

`ForkTest.noTwoTasksDrawTheSameRandomNumbersEvenInDifferentForks` fails without the fix.

The first reproduction now writes six outputs, and six exist.

## Cost

A task draws other numbers from the same seed than it did before.

## What was tried against it

A second reader checked that the fork's number is the same after a move and in a replay, and found nothing.
