# A burst of long calls of a cheap function all timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

Of 120 calls of 3 s to a function that is usually cheap, about 100 were accepted and none succeeded.

## Cause

They were expected to be short, so up to 64 started on each node, and shared the cores evenly until all were given up.

## Fix

Once as many of a function's short turns have overstayed as there are cores, or twice what they are seen to get, `WorkerPool` holds its other short turns back, and starts
them oldest first. Other functions pass them.

The excess was still accepted, and failed, until [journal 481](481-calls-that-were-held-back-were-accepted.md).

## Test

`WorkerPoolTest.turnsThatComputeFarLongerThanExpectedDoNotAllShareTheCoreAndHoldUpNoOtherFunction` fails without the fix. The first reproduction, on a very busy machine, gave 12 successes, 72 that
timed out and 36 refusals.

## Cost

While a function's overlong turns fill a node's cores, its cheap calls wait there too.

## What was tried against it

The burst was run some ten times more. Every call had a definite outcome or a refusal. Holding back decides only when a turn runs, so it cannot change an answer.
