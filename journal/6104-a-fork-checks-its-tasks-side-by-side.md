# A fork checks its tasks side by side

> Decision, [invocations](areas/invocations.md).

A task counts only if what it has read is still current once all before it count. The parent looked that up for one task after another, and started no task meanwhile.
A look-up took 13 ms on 240 machines, where contact sheets were 29% of the slowest calls. If a sheet's first tile ended last, five look-ups followed in series, and no fork could count more than about 75 tasks a second.

The tasks that have ended and are next in order are now checked together, up to the fork's width. A key's version and next version never recur, so every key that passes was unchanged at the moment when those checks began.
A listing can change and change back, so a task that has listed is still checked alone.

That takes up to four look-ups of 13 ms from a sheet of six. It is counted, and was not timed, since a look-up on loopback takes 2 ms.

**Cost.** If a task is outdated, the checks of up to seven later ones were in vain.

**Test.** `ForkJoinTest.tasksThatHaveEndedAreCheckedTogetherUnlessOneHasListed`. The simulator runs these checks in parallel too.
