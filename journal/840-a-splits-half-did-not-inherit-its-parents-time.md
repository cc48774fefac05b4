# A split's half did not inherit its parent's time

> Bug, [invocations](areas/invocations.md).

## How it showed

A check from outside on saturated cores killed a home in the middle of a split. The new half was born 11 s after the restart, and its invocations took 32.5 s to fail. Those that were opened had made all their writes.

## Cause

The half's `Recovery` began with nothing, so it counted from its own birth. It also asked about its holders by its own number, which the map has not heard of until the split ends, and so took them for gone until then.

It forgot its parent's outages too. So an invocation that had got new time after one lost that time in a split, and failed early.

## Fix

A new `Recovery` copies the `Backlog` and the watches of the one that was watching its invocations. It asks about its holders by a hash of its range.

## Test

In `SlowShardsTest`, `aHalfThatIsSplitOffAfterARestartCountsFromThatRestart` and `oneThatIsSplitOffAfterAnOutageKeepsTheTimeThatThisGave` were seen to fail without the fix. They use a fake clock, and we did not run the outside check again.

## Cost

This makes the outcome timely, and not better. Where a restart and a split use up the time, an invocation fails sooner, even if it has made all its writes: home cannot know that without running it. That is the open part of
[journal 509](509-cold-nodes-end-invocations-late.md). A half with only suspended invocations inherits nothing, and counts from its birth.

## What was tried against it

A second reader read the inheritance for wrong answers, and found none: it copies only times, and only for invocations that both halves' states name. No real split was run.
