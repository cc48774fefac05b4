# A flood of a function with many writes all timed out

> Bug, [invocations](areas/invocations.md).

## How it showed

600 clients called a function with 100 appends for 12 s, on three nodes of a very busy machine, where one call alone took 5 s. All 350 that were accepted timed out.

## Cause

The backlog was bounded only while messages waited for threads. Otherwise calls were let in at a rate that assumes fast commits, and all advanced together, so none ended.

## Fix

A function that usually writes 16 times or more always has a bounded backlog at each gateway: 1,000 writes, or twice the invocations that have lately ended. A gateway that has seen none of its
calls end does not know that it writes often, which is [journal 553](553-a-burst-of-many-writes-was-accepted.md).

## Test

`InvocationAdmissionTest.aFloodOfAFunctionThatWritesOftenIsBoundedBeforeAnyDelayShows`. It admits 100 of 100 without the fix.
The flood now gives 70 successes and no timeout. With a bound of 1,500 writes it gave 67 and 28, but the machine was busier then.

## Cost

A burst of such a function is refused beyond 10 calls of 100 writes for each gateway, even on a cluster that could have finished more, until endings raise the bound.

## What was tried against it

By reading only: it refuses calls before they are accepted, so it cannot change an answer.

Another reader noted that only endings correct a function's usual number of writes. So after one call with thousands of them, its cheap calls are refused too, for as long as other load keeps the wait for a thread above a millisecond or so.
That is [journal 844](844-one-call-with-many-writes-got-cheap-calls-refused.md).
