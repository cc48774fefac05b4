# After an append, s3cmd and rclone believed a stale digest

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients had a function append to an object that s3cmd had uploaded. `s3cmd sync` then succeeded, and gave a file without the new line. rclone refused to download such an object as corrupt.

## Cause

Both tools put the content's MD5 in the object's metadata, and believe it if the ETag has a hyphen. An append gives the object such an ETag, and kept that metadata.

## Fix

An append drops `x-amz-meta-md5chksum`, and the `md5` among s3cmd's attributes.

## Test

`WritingTest.anAppendDropsTheDigestsThatToolsKeepOfTheOldContentAndNothingElse` failed without the fix.

## Cost

The store now knows two tools' names for a digest. A digest under any other name still goes stale. It changes what a logged append does, so it is part of a new format.

## What was tried against it

A second tester reran the case: s3cmd and rclone moved the right bytes. The test failed with the fix taken out.
