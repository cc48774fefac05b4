# A flood of calls with deep stacks made no progress

## How it showed

Once [stacks were charged](196-stacks-and-histories-were-in-no-budget.md), 200 clients of a function with a stack of 8 MiB got no success from a node of 1 GiB in 25 s, and 172 calls timed out. Alone a call takes 0.08 s.

## Cause

A turn that waited for memory gave its core to the next new run, which took a part of what it needed and waited too. Evictions freed memory more slowly than newcomers took it.

## Fix

While two of a function's turns wait for memory, `WorkerPool` does not begin its new runs, which hold none. With 16 held back, the node refuses new work. A first try allowed twelve to wait,
and gave 52 successes and 295 timeouts.

**Still open:** the first 200 are all accepted, since admission knows nothing of a function's memory. That is the known issue of [journal 334](334-a-burst-of-long-calls-all-timed-out.md).

## Test

`WorkerPoolTest.whileAFunctionsTurnsWaitForMemoryItsNewRunsDoNotBeginAndFillTheNode` fails without the fix. The first reproduction now gives 127 successes and 88 timeouts, on a very busy machine.

## Cost

A function's small calls wait on a node while two of its large ones wait for memory there.
