# A commit that took over 2.5 s was never confirmed

> Bug, [load](areas/load.md).

## How it showed

By reading, while looking for where the time goes on slow disks and starved nodes.

## Cause

A caller waited 2.5 s for a leader, took it for dead, and sent the command again. If every commit of a group took longer, each copy was committed and none was
confirmed. Giving up on an invocation needs two confirmations before its last command, so it never got there, and its copies added to the group's work.

## Fix

If the group has no majority without a slow disk or a starved node, `Router` waits up to 10 s, or until the caller's own deadline, which is 6 s for an attempt's commands.

That was not enough for writes of objects, or for settling one. `Commit` had a limit of its own, and sent its command again every 3 s, with up to 64 KiB of content each time.
That limit is gone, so `Router` alone decides when a leader has been silent for too long.

## Test

`SlowDisksTest.aCommandThatSlowDisksTakeSecondsToCommitIsConfirmedAndNotLeftInDoubt` fails without the fix, and
`WritingTest.aWriteThatTakesSecondsToCommitIsSentOnceAndConfirmed` without its second part.

## Cost

If the leader of such a group falls silent, its callers hear of that up to 7.5 s later, or at their deadline.

## What was tried against it

A second reader went through the record of a run with two slow disks. Many small writes there were confirmed after just under 6 s or not at all, which led to the limit in `Commit`.
