# A fork whose input kept changing ran three times, and timed out

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of the core, with no fault. 32 tasks each looked up an object that a client rewrote twice a second, and computed for 8 s in all. On nodes of one core every call failed as `timed_out`.

**Cause.** The fix of [2213](2213-a-later-task-read-an-older-version.md) checked the tasks only when all had ended, ran the outdated ones again side by side, and only then in turn.

**Fix.** Each task is checked as soon as all before it count. One that began after that needs no check. One that is outdated runs again in turn. If a task that began after that is outdated too, all the rest run in turn.

The first version gave up running side by side at the first outdated task. A second outside test showed that one put then made a fork of 40 renditions time out.

Keeping results whose versions never fall from task to task was suggested. It misses two keys of one commit.

**Test.** `ForkJoinTest.tasksWhoseInputKeepsChangingRunInTurnOnceThatShows` counts 106 runs of 100 tasks, and 297 without the fix.

`oneChangeOfAnInputLeavesTheLaterTasksSideBySide` fails on the first version.

**Cost.** Two changes of its inputs, at different times, end a fork's parallel work. One whose tasks wait for over 20 s in all then times out.
