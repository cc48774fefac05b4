# A task's rendition was not of the version that its parent looked up

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test's reading of the code.

**How it showed.** In a test of the fork alone, the parent had found version 1 of a source, and its tasks chose version 2. Run in turn, they would have chosen 1.

**Cause.** A task starts with its parent's look-ups only for the keys that the parent has written.

**Fix.** A task that finds one of the parent's keys in another state runs again, and from then on tasks start with all the look-ups. Always handing them on would ship and check them for each of 256 tasks, though they hardly ever change.

**Test.** `ForkJoinTest.aTaskTakesItsParentsVersionOfASourceThatHasChangedSince`.

**Cost.** After such a change one task runs twice and the rest in turn, even if none opens a rendition.
