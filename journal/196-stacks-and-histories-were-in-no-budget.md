# Call stacks and histories were in no budget

> Bug, [continuations](areas/continuations.md).

## How it showed

On a node of 1 GiB, 200 clients called a function with 64 KiB of memory that paused 40,000 calls deep. The heap ran out. By reading, the
same was true of guest threads' stacks, and of attempts' histories.

## Cause

A run kept its unwound stack on the heap without reserving it, kept it after winding it up, and copied it again when it was captured.
A thread's stack stayed resident for as long as the thread lived. A history was charged only once its continuation was spilled.

## Fix

- A saved stack is reserved before it is copied out, is dropped once it is wound up, and is shared with its capture (`Run`).
- A restore pays for the encoded run before it parses it (`Reservation.prepayOnHeap`). It used to wait for memory with that on the heap.
- Both engines ask the host before guest code uses more than 256 KiB of its thread's stack. When the turn ends, those pages go back to the
  kernel (`ThreadStack`). The JVM engine asks when it measures its stack, so it may be up to 72 calls late.
- An attempt pays for its history, and for what it replays, before each effect (`Attempt.payForHistory`).

## Test

`DeepStackTest` shows that a paused stack and a running one are charged, and that a thread does not keep its pages. All three fail without
the fix. `HistoryMemoryTest` shows the charge for a history, through a method that the fix adds.

In the first reproduction the node now lives, with no `OutOfMemoryError`, and peaks at 852 MiB.

## Cost

A deep function may now wait for memory, be spilled or be evicted. One that recurses beyond 256 KiB faults its stack in again at each
turn. Native code has a new format.

In the first reproduction, admission still accepts far more of these calls than fit at once. 23 succeeded and 126 failed as `timed_out`,
where 637 had succeeded before while the heap ran out. Why so few finish was not looked into.

## What was tried against it

A second reader checked that the pages given back lie within a guest thread's stack for both engines, and that a refused restore gives its
prepayment back, and found nothing.
