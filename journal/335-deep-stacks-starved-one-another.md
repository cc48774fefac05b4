# A flood of calls with deep stacks made no progress

> Bug, [invocations](areas/invocations.md).

## How it showed

Once [stacks were charged](196-stacks-and-histories-were-in-no-budget.md), 200 clients of a function with a stack of 8 MiB got no success from a node of 1 GiB in 25 s, and 172 calls timed out. Alone a call takes 0.08 s.

## Cause

A turn that waited for memory gave its core to the next new run, which took a part of what it needed and waited too. Evictions freed memory more slowly than newcomers took it.

## Fix

While two of a function's turns wait for memory, `WorkerPool` does not begin its new runs, which hold none. With 16 held back, the node refuses new work. A first try allowed twelve to wait,
and gave 52 successes and 295 timeouts.

The first 200 were still all accepted. [Journal 481](481-calls-that-were-held-back-were-accepted.md) refuses those that stay held back.

## Test

`WorkerPoolTest.whileAFunctionsTurnsWaitForMemoryItsNewRunsDoNotBeginAndFillTheNode` fails without the fix. The first reproduction now gives 127 successes and 88 timeouts, on a very busy machine.

## Cost

A function's small calls wait on a node while two of its large ones wait for memory there.

## What was tried against it

By reading only: a run that is held back holds no memory, so those that wait for memory never wait for it. Nothing was found.

With journal 481 in place, the first reproduction gave 214 successes, 10,370 refusals and no timeout.
