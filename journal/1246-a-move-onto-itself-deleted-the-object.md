# A move to where an object already was deleted it

> Bug, [clients](areas/clients.md).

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

## What was tried against it

A second tester reran the seven moves, and each kept its object. `s3cmd modify`, `rclone touch` and `aws s3 cp --metadata` still work. These moves onto themselves still delete: `aws s3 mv --recursive` of 9 MiB or with `--metadata`,
`s3cmd mv` with `-m` or `--add-header`, and `rclone moveto` between two names for one cluster.

`rclone settier STANDARD` and `aws s3 cp --storage-class STANDARD` of an object onto itself now get 400. They would change nothing, since there is no other class.
