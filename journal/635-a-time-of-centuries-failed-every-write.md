# A time of centuries failed every write

> Bug, [invocations](areas/invocations.md).

## How it showed

A tester of the operator's tools set times to `999999d`. The node started and said that it was healthy, but answered every `PUT` and deployment with 500. With `36500d` it worked.

## Cause

A time could have six digits of days, and timers count nanoseconds, which overflow after 292 years.

## Fix

A time of more than `36500d` stops start-up, and the message says so.

## Test

A new row of `NodeConfigTest.aBadValueSaysWhatAGoodOneLooksLike` was seen to fail without the fix.

## Cost

A node with a longer time in its settings no longer starts.

## What was tried against it

A tester ran three real nodes with four of the six times at `36500d`. Writes, a deployment and a revival worked.
