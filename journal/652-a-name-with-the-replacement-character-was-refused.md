# A name that really had U+FFFD in it was refused

> Bug, [clients](areas/clients.md).

## How it showed

A second reader of [entry 864](864-a-local-run-made-two-files-one-object.md) saw it by reading. The same held for an argument of the command line, and for a form's `filename*`.

## Cause

That character was taken as the sign of bytes that could not be decoded.

## Fix

Each of the three now looks at the bytes. A file's name must lead back to the same path, the command line must decode strictly, and so must the escapes.

## Test

One case each in `ObjectFolderTest`, `FaithfulCommandsTest` and `FormUploadsTest` failed without the fix.

## Cost

None. A file name in one of RFC 2047's encoded words still cannot have that character. Browsers send none.

## What was tried against it

A tester posted seven forms with `filename*`, and gave `put` four names. Those that were text were stored exactly, and the others refused. The folder of a local run was not tried.
