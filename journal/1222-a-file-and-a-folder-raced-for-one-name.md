# A file and a folder raced for one name, and both got it

> Bug, [continuations](areas/continuations.md).

## How it showed

The author of [entry 662](662-a-file-took-the-name-of-a-folder.md) left it open. If one program called `mkdir` just as another created that name with `O_EXCL`, both held the lock.

## Cause

The two write different objects, and each looked for the other's only before its own write.

## Fix

Each looks again after its write, so at least one finds the other. That one deletes its own version, and loses as it would to one of its own kind: `mkdir` gives `EEXIST`, and the file's program fails as `conflict`. `Claims` has the argument.

## Test

`ConcurrentFilesTest.inNoOrderDoAFileAndAFolderBothGetOneNameAndWhoeverLosesLeavesNothing` and `aFileIsNotCreatedExclusivelyJustAfterAnotherHasMadeAFolderOfItsName` failed without the fix.

The author ran 560 such races on three processes, and killed two of those in turn. No name went to both, and no loser left its object. In 31 both lost.

## Cost

One more look-up for each folder that is made and each exclusive file that is saved, and so for each SQLite transaction. It goes to a shard that the call needed already. The continuation's format has changed.
In a close race both can lose. A loser's writes list its object and that object's deletion, and others can see the object in between.

## What was tried against it

A tester had six clients take two locks in loops, with `mkdir` and with open and closed `O_EXCL` files, while each of three nodes was killed in turn. None of 458 holders overlapped another, and no lock was left.
Another 255 calls failed as `conflict` and two gave up, none having written under the lock. Without faults, 120 calls of `mkdir -p`, six at a time on one path, all succeeded.
