# A file took the name of a folder

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls made a folder, and then created a file of that name with `O_EXCL`. Both succeeded. So did renaming a file onto it.

## Cause

The folder is the object `NAME/`, and both calls looked only at `NAME`.

## Fix

They look the folder's object up too, and fail with `EEXIST` and `EISDIR`.

**Left open until [entry 1222](1222-a-file-and-a-folder-raced-for-one-name.md):** a folder that is made between that look-up and the file's creation, since the two objects are in different shards. Looking again afterwards would cost every lock a further look-up, and fail both programs. Nor is a folder seen that nobody made, which would take a listing.

## Test

`FilesTest.neitherAnExclusiveFileNorARenamedOneTakesTheNameOfAFolderThatWasMade` failed without the fix.

## Cost

One more look-up for each such call, which needs one more shard to be up.

## What was tried against it

A tester ran the first case again, and tried keys of the greatest length. Both passed. A rename onto an object that has a folder's name already had stopped working: see [entry 1021](1021-an-object-beside-a-folder-could-not-be-replaced.md).
