# A call that was too large for its node blamed an object

> Bug, [continuations](areas/continuations.md).

## How it showed

A call that wrote a file of 64 MiB on nodes of 1.5 GiB failed as `timed_out`, because "an object that it reads is unreachable, or the cluster is overloaded". Such files [need larger nodes](../docs/placement.md#memory), but nothing pointed there.

## Cause

An attempt that can never get its memory just stops, and its home starts another. Only `too_many_attempts` spoke of memory, and the pauses between five attempts come to 22.5 s, so the time ran out first.

## Fix

`timed_out` says how many attempts stopped, if several did, and names memory as the first likely cause. It still takes 22 s, since another node may be larger.

## Test

`RetriesAfterAnOutageTest.oneWhoseAttemptsAllVanishIsToldThatItMayNeedMoreMemory` fails without the fix. On three real nodes, that call now gets the new message.

The first report also had the function refused as `overloaded` after two such calls. That did not happen here: each was followed by small calls that succeeded, and no refusal was counted. Its cause is not known.

## Cost

None.
