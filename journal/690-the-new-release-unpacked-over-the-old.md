# The new release unpacked over the old one

> Bug, [invocations](areas/invocations.md).

## How it showed

A tester of the operator's tools saw, by reading, that the archive was still `driftwood-0.1.0.tar.gz`. Installing it as the documents say would overwrite the only release that can read an old data folder.

## Cause

The formats had changed, and the version had not.

## Fix

The version is 0.2.0.

## Test

`DocumentsTest.theNewestChangesAreThoseOfThisRelease`, which failed without the fix.

## Cost

Users of the Java client must name the new version.
