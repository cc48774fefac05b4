# A swamped leader could keep its leads for good

> Bug, [load](areas/load.md).

## How it showed

By reading [the rehearsal of hand-overs](511-calls-wait-while-a-lead-moves.md), and then in a test. No campaign has shown it.

## Cause

A rehearsal must be answered within half a second, by the leader's own clock. A swamped leader's messages wait for a thread in both directions, so the further behind it was, the less it could pass one.
Only a starved leader was excused, and only a drained one gave up waiting.

## Fix

A leader that is unwell in any way hands over without a rehearsal, as it did before. Its successor must still say that it keeps up and that its disk is quick.

## Test

`ElectionsTest.andASwampedOneWaitsForNoRehearsal`, which fails without the fix. It delays the voters' answers in place of the leader's threads.

## Cost

A swamped leader can again hand a lead to a disk that has only just turned slow.

## What was tried against it

The fix changed `aLeadStaysWhereItIsWhileItsSuccessorWouldBeSlowToBeElected`, which now excuses a hand-over by a leader that is swamped or flapping. A reviewer found that right, since the old case forbade what the fix requires.
It still fails if no hand-over is rehearsed.
