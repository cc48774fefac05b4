# A local run made two files one object

> Bug, [clients](areas/clients.md).

## How it showed

`driftwood run --objects` accepted a folder with `müller` and `möller` in Latin-1. Both names decode to one, so the function would see only one of the files.

## Cause

Java decodes a file's name with U+FFFD in place of bytes that are not text in the locale.

## Fix

Such a folder is refused, with the file's name, as such an argument already is.

## Test

`ObjectFolderTest` failed without the fix.

## Cost

One such file keeps the whole folder from being used until it is renamed.

## What was tried against it

A second reader saw, by reading, that a name which really has U+FFFD in it is refused too. [Entry 652](652-a-name-with-the-replacement-character-was-refused.md) mended that.
