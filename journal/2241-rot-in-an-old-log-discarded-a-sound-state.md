# Rot in entries that nobody needed discarded a sound state

> Bug, [media](areas/media.md).

## How it showed

An outside test of the disks flipped one bit in an old segment on each holder, and restarted the cluster. All three discarded their states. That closed segments were never scrubbed was known already.

## Cause

Ratis cut any segment at its first bad entry, and then found a gap. That counted as damage to the whole replica.

## Fix

`LogSurvey` reads the log before Ratis does, past any damage, and compares it with the state. Whatever the state covers and cannot be used is set aside, and Ratis is told to fail rather than cut. The scrubber now reads closed segments, and drops each file's cached pages first, so that it sees the disk. For a bad segment it flushes the state, and has the replica opened again.

A gap in entries that are needed is filled from the other holders' files, whether or not their replicas run. Two logs that each have an entry of some term agree up to the earlier of the two, so only entries below such a point are taken. Failing that, the log is cut, but only once it or a peer's is known to reach all that it has counted.

Cutting at once is safe too, since witnesses keep a short log from electing anybody. But three logs with three different bad entries would then never have a leader again.

A replica that is opened again within a process used to be discarded if its log had shrunk. It now gets the same floor as after a restart.

## Tests

In `LastCopiesTest`: `rotInEntriesThatTheStatesHaveCostsNothing`, `logsThatEachHaveLostAnotherEntryAreMendedFromOneAnother` and `aScrubFindsRotInAClosedSegmentBeforeAnybodyNeedsIt`. `DatabaseFilesTest.aScrubSeesTheDiskAndNotThePageCache`. `FlippedBitsOnEveryHolderTest` and its two siblings flip seeded bits.

## Cost

Each opening parses the log twice, and opens the state once more, for reading only. A scrub costs a table's files their place in the page cache, and reads the log outside `store.scrub_rate`. None of that was measured. There is a new call, `mending.entries`.
