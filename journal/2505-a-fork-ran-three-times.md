# A fork whose input kept changing ran three times, and timed out

**Found by** an outside test of the core, with no fault. 32 tasks each looked up an object that a client rewrote twice a second, and computed for 8 s in all. On nodes of one core every call failed as `timed_out`.

**Cause.** The fix of [2213](2213-a-later-task-read-an-older-version.md) checked the tasks only when all had ended, ran the outdated ones again side by side, and only then in turn.

**Fix.** Each task is checked as soon as all before it count. One that began after that needs no check. The first that is outdated makes the rest run in turn, so only the tasks that had already begun run twice.

Keeping results whose versions never fall from task to task was suggested. It misses two keys of one commit.

**Test.** `ForkJoinTest.tasksWhoseInputKeepsChangingRunInTurnOnceThatShows` counts 103 runs of 100 tasks, and 297 without the fix.

**Cost.** A single change of an input now ends a fork's parallel work.
