# A move to where an object already was deleted it

## How it showed

A tester of clients ran `s3cmd mv` and `aws s3 mv --recursive` with a target that was their source. They reported success, and the objects were gone.

## Cause

These tools copy and then delete. S3 refuses a copy onto itself that changes nothing, and only that stops the delete. We answered 200.

## Fix

Without `x-amz-metadata-directive: REPLACE`, a copy onto itself gets 400. A tool that copies a large object in parts, or sends that directive, and then deletes it is not stopped: each of those requests is valid, here as in S3.

## Test

`SelfCopyTest.oneThatWouldChangeNothingIsRefused`. Until the fix, that class's other tests sent this very request and got 200. They now send the directive.

## Cost

Such a copy can no longer be used to make a new version.
