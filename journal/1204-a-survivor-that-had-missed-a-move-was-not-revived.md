# A survivor that had missed a move was not revived, and a restored one used versions twice

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools drained one of four nodes while another was down, lost the other two, and ran `revive`. It succeeded, and skipped nine groups for good.
When the survivor had instead been restored from before the drain, it and the drained node elected leaders by their old voters. 30 of 60 keys went back to version 1, and then got versions 2 and 3 again.

## Cause

A replica was revived only if the voters in its own log had lost their majority. Those were older than the map's. The disk was cleared by the map's voters, though, so the old ones could carry on.

## Fix

If a log has missed the map's voters, the map's word is enough. And once an operator has named one of those voters as gone, a node supports no candidate whose log ends before them, so nothing is served between the clearing and the revival.

## Test

`RevivalTest.aLastCopyThatSleptThroughAMoveIsRevived` and `WitnessProtocolTest.afterAnOperatorsWordNoCandidateIsSupportedThatHasMissedTheVotersWhoAreGone` were seen to fail without the fix.
In the tester's run with the restore, all 17 groups were then revived, and every new version was of a new era.

## Cost

None was measured.

## What was tried against it

A tester ran both cases again on real nodes. One `revive` was enough for all 17 groups, all 60 keys were read, and every new version was of a new era.
