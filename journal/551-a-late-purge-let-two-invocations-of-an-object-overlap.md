# A late purge let two invocations of an object overlap

> Bug, [invocations](areas/invocations.md).

## How it showed

`TriggerSimulation` did not check that one object's invocations never overlap. With that check, seed 88000659 failed.

## Cause

A leader purges the events of a trigger that its catalog lacks, which may also be one that is just being made. If that command was held up, the trigger could appear and one of those events begin.
The purge then removed the running event, which is all that keeps the object's next one from beginning.

## Fix

A purge leaves the events that have begun. Their invocations end them, and a later purge drops whatever then waits or has failed.

## Test

`TriggerSimulationTest.aLatePurgeOfANewTriggersEventsLetsNoTwoInvocationsOfAnObjectOverlap` has that seed, which failed without the fix. 5,000 seeds from 88000000 now pass.

## Cost

A deleted trigger's running events stay on disk until their invocations end.

## What was tried against it

A second reader followed the events that a purge leaves through their retries, failures and successors. By reading, each ends, and a later purge drops what is left.
