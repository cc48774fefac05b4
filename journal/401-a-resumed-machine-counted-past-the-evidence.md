# A machine that was resumed from a snapshot could count past the evidence

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown with scripted nodes. The documents said that such a machine retires at the first answer from a witness that knows better. If it was cut off for a while first, it did not.

## Cause

The only evidence was a higher round or counter. Both go on rising while nobody answers, five times a second.

## Fix

Each testimony now has the last round that was confirmed, which does not rise in a cut, and the process's clock at each round since, up to 64. A witness refuses a later round that has had fewer
confirmed, and any round that began at another instant than it remembers. The clock is used only as a number that two runs do not share. A reply from a witness that had heard of a later round confirms nothing.

So every vote and acknowledgement of a resumed machine waits for witnesses, and any who heard of its first run refuses. That leaves a write quorum that heard nothing of that run, and reads, which
need no round: see [entry 158](158-what-cannot-be-told-apart.md).

## Test

`WitnessProtocolTest.aWitnessRefusesAMachineThatWasResumedHoweverManyRoundsItHasBegunSince` runs one history twice. Each of its two cases was seen to fail without one of the two rules. No real machine was resumed.

## Cost

About 20 bytes in each testimony.

## What was tried against it

A second reader looked for an honest run that is accused, with late, repeated and relayed testimonies. Each round is testified to once, and the confirmed round never falls, so none was found by reading.
