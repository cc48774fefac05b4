# The results of a fork's tasks waited in no budget

> Bug, [load](areas/load.md).

## How it showed

By reading ([journal 194](194-forks-deadlocked-on-memory.md)). While a parent waited for memory, up to eight results of 4 MiB could queue for it, for each fork on the node.

## Cause

A result was charged only when its parent took it from the queue.

## Fix

`TaskInbox` charges it to the parent as it arrives, without waiting, and may use the share that is kept for small functions. The parent then waits until that share is
free again, by the usual rules of eviction, before it starts another task. If even that share is used up, the result is dropped, and the tasks that are left run one at a time.

## Test

`TaskInboxTest`, of which two cases were seen to fail with the charge taken out. `BigHeapTest` still has five such forks finish on one node.

## Cost

On a node whose budget is full, a task can be run again. After three such losses its attempt is.

## What was tried against it

A second reader found no visible effect of a second run, since tasks only read, and no deadlock, since a parent that waits for room is evicted like any other waiter. An attempt that loses one task's result three times does count among the five, although memory was the cause. No run has shown that.

`BigHeapTest` passed with all its nodes on one core beside three busy loops. A heap that waits 8 s is evicted and excused, so only an invocation's 22 s limit that test.
