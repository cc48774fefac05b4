# A shard that was only slow earned its invocations new time

> Bug, [load](areas/load.md).

## How it showed

With [the uploads held back](297-two-slow-disks-keep-invocations-pending.md), two slow disks under a mixed load still left three invocations pending after 30.3 to 32.8 s.

## Cause

Their shard had been silent for 5 s during an election, so they were suspended. A suspension sets the age back to 8 s, and they then had 14 s again, and a slow ending on top.
But the shard had had its majority all along.

## Fix

While a shard is known to need a slow disk, and its holders are heard, nothing is suspended for it until its 30 s are over. And an invocation whose home or last write needs
a slow disk is given up on after 18 s, and not 22.

## Test

`SlowShardsTest.theSilenceOfAShardWithSlowDisksEarnsNoNewTime` fails without the fix. The same mixed load then had a longest wait of 27.1 s.

## Cost

An invocation that has written can now fail as `timed_out` on slow disks, where it might have finished late. One of 2,199 did in that run, after four writes. With endings
that took 9 s, finishing it and keeping the 30 s exclude each other.

## What was tried against it

A second reader found, by reading, that a shard which has lost two holders and has a slow third still counts as an outage. The runs in entries 297 and 571 include this fix.
