# Deletes of absent keys used up the reserve

> Bug, [replication](areas/replication.md).

## How it showed

The documents admitted it: every delete could use the disk's reserve, and left rows there for an hour, whether or not its key existed.

## Cause

Deletes were taken to free space.

## Fix

A client's delete is first sent as one that needs room. If its shard has none, the key is looked up. A delete that would remove nothing is answered
from that look, and writes nothing. Any other is sent again, and may use the reserve. A delete that is in doubt always goes to the log, which alone knows its result.

## Test

`WritingTest.onlyDeletesThatRemoveSomethingUseTheDisksReserve` fails without the fix. `aDeleteThatIsInDoubtLearnsItsOwnResultThoughTheDisksHaveFilled` covers the doubt.

## Cost

On full disks a delete takes two more round trips, and one of an absent key gets 204 without a version. The campaigns' checker takes that reply for a sight of the missing
key. A write has one more field. The deletes of functions are as before, since no invocation is accepted on full disks.

## What was tried against it

A second reader traced a delete that is in doubt and one that races a put, and found no wrong answer. Nothing was run.
