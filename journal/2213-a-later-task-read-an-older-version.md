# A later task read an older version

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** Two tasks of a fork read a rising counter, and returned 15 and 2. Tasks that ran in turn could not have.

**Cause.** Tasks look keys up side by side, and nothing compared what they found.

**Fix.** Once all have ended, `ForkJoin` repeats the reads of each but the first. Outdated tasks run again side by side, and if some are outdated again, the rest run in turn.

Comparing the tasks' versions of each key would miss two keys of one commit. Running the whole function again would never end on a busy key.

**Test.** `ForkJoinTest.noTaskHasReadAnOlderVersionThanAnEarlierOne`.

**Cost.** The parent repeats its tasks' look-ups and listings, one at a time. While those keep changing, a task runs up to three times, of which the function pays for one.
