# A slow disk made a starved follower impatient

> Bug, [load](areas/load.md).

## How it showed

By reading [the fix for slow followers](821-slow-disks-lost-their-leaders.md), and then in a test. No campaign has shown it.

## Cause

A starved follower hears from its leader every 4 s, and so starts its election timer 8 s after each message. A slow disk then set that back to 4 s. A starved node's syncs may well seem slow,
and it would stand for election whenever it read a message about a second late.

## Fix

The longer allowance wins.

## Test

`SlowDisksTest.aSlowDiskDoesNotShortenThePatienceOfAStarvedFollower` reads the timer, and fails without the fix.

## Cost

None.
