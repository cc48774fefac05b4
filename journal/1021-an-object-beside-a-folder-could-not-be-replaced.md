# An object beside a folder of its name could not be replaced by a rename

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of [entry 662](662-a-file-took-the-name-of-a-folder.md) had a program save `photo/small`, and then rename a file onto the existing object `photo`. That gave `EISDIR`. It had worked before that fix.

## Cause

The folder won over the object, although the object wins in `stat` and `open`.

## Fix

A name that turns out to be a folder is looked up as an object too.

## Test

`FilesTest.anObjectThatHasAFoldersNameAlreadyCanBeReplacedByARename` failed without the fix.

## Cost

One more look-up, only if the name is a folder.
