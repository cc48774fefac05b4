# A download asked its silent holders twice

> Bug, [clients](areas/clients.md).

## How it showed

`NoMajorityTest.aDownloadThatLosesEveryHolderIsBrokenOffAndDoesNotHang` failed once in a full run of the tests: the download was not broken off within 10 s. The author found it so, and did not reproduce that failure.

## Cause

It is inferred from reading. A download gives up when its shard does not answer a look-up, which follows a round of the holders. Each holder costs at least a second, and more on a node that has just seen slow answers.
The reader then made a second round for single blocks, which helps only with damaged copies. With the look-up that took at least 7 s of the 10.

## Fix

There is no second round while every other holder is silent. The first round still has no bound but the read's 30 s, so after very slow answers the error can come later than 10 s.

## Test

`ReadingTest.aReadWhoseHoldersAreAllSilentAsksItsShardAfterOneRoundOfThem` failed without the fix. `NoMajorityTest` is unchanged.

## Cost

None.

That fix was not enough. [Entry 1260](1260-a-download-waited-too-long-for-silent-holders.md) has the cause, and bounds the wait.
