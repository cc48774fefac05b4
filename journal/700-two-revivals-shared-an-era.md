# Two revivals of one group shared an era

> Bug, [replication](areas/replication.md). Two revivals of one group shared an era. Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md).

## How it showed

By reading, and then in a test. A shard was revived from one disk, saved a write, and lost that disk too. Another of the old disks turned up, and the shard was revived from it, into the same era.
Versions, invocation numbers and the catalog's revisions all begin at their era, so each would be used twice. The collector could then take a saved object for [an orphan](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md).

## Cause

An era was one more than the last that the survivor's log or map knew of. Neither need know anything.

## Fix

An era is the number of a two-second tick of the clock, and a revival waits for the next tick. If the clock is not past the last known era, or is plainly wrong, the era is 100,000 ticks after that one. So what
held without a clock still does, and the clock decides only where nothing else is left.

Two other ways were considered. A random era, or one made from the survivor's name, can be lower than the lost one, whose revisions the catalog's mirrors would then prefer. Asking every node helps only if one has heard.

## Test

`RevivalTest.aRevivalThatKnowsNothingOfAnEarlierOneStillBeginsALaterEra` was seen to fail without the clock. `EraTest` has clocks that are wrong. The first is on a shard, and the map's group runs the same code.
`ObjectMachineTest.aRevivedShardUsesNoVersionThatItsLostWritesMayHaveHad` now names its era as the one after 0, and expects the same versions.

## Cost

A revival takes up to 2 s more. Versions jump to about 5 times 10^14, which JavaScript still holds exactly. An era has 2^34 indices and not 2^48, and a log that outgrows them runs on into the next.
The layouts of a revived log's indices and of an invocation's series have changed.

From 2055 the clock is not believed.

## What is still open

If a revival knows nothing of an earlier one, and its clock is also behind that one's, its era is the lower. If both clocks are plainly wrong, it is the same. No rule can give it a later one: its disk, its map and its clock
are just as they would be if the earlier revival had taken any other era, or had never been. `EraTest.aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEraEvenIfItsClockIsBehind` is expected to fail.

## What was tried against it

A second reader followed the larger numbers through the code, and found [functions' versions too large for JavaScript](900-function-versions-were-not-exact-in-javascript.md). Objects' versions stay below 2^53 in JSON,
in scripts, in ETags and in triggers' arguments, and the series has room for the most shards and splits. That was only read, as was a log that runs on into the next era.
