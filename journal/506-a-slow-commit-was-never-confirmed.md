# A commit that took over 2.5 s was never confirmed

## How it showed

By reading, while looking for where the time goes on slow disks and starved nodes.

## Cause

A caller waited 2.5 s for a leader, took it for dead, and sent the command again. If every commit of a group took longer, each copy was committed and none was
confirmed. Giving up on an invocation needs two confirmations before its last command, so it never got there, and its copies added to the group's work.

## Fix

If the group has no majority without a slow disk or a starved node, `Router` waits until the caller's own deadline, which is 6 s for an invocation's commands.

## Test

`SlowDisksTest.aCommandThatSlowDisksTakeSecondsToCommitIsConfirmedAndNotLeftInDoubt` fails without the fix.

## Cost

If the leader of such a group falls silent, its callers hear of that up to 3.5 s later, or at their deadline.
