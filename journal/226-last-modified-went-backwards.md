# Last-Modified went backwards

> Bug, [clients](areas/clients.md).

## How it showed

After an overwrite through a node whose clock was 10 s slow, `If-Modified-Since` with the old version's date got 304. So it did after any overwrite within the same second.

## Cause

A version had its writer's time, whatever that of the last version was, and the condition compares whole seconds.

## Fix

The shard dates a version no earlier than the last, deleted or not, and moves it to the next second if its writer is behind (`VersionTimes`). Moving every version on by a second would date a busy log hours
ahead, so versions may still share a second. Each therefore records how late an earlier one was, and `If-Modified-Since` gives 304 only for a later date than that.

`If-Unmodified-Since` still cannot tell apart two versions of one second, as in S3. Refusing it would refuse the current version's own date for good.
A key whose deletion the shard has forgotten starts at its writer's time again, though it still gets no wrong 304.

## Test

`VersionTimesTest`, and `ObjectApiTest.anObjectThatWasReplacedWithinASecondIsNeverCalledUnmodified`. Both were seen to fail with the fix taken out. The first reproduction now gets 200 and the new bytes.

## Cost

A version that shares its second with an earlier one gets 304 only by its ETag, or for a later date. A node whose clock is ahead dates a key's later versions too, until the others catch up. Versions and tombstones are a few bytes larger, in a new format.

## What was tried against it

A second reader traced appends, deletions and forgotten keys in the code for a wrong 304, and found none.
