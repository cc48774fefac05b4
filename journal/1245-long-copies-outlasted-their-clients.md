# Long copies and completions outlasted their clients (mended for the AWS SDKs)

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients found it. Entries [664](664-resent-completions-slowed-each-other.md) and [1049](1049-resent-copies-slowed-each-other.md) left it open: the AWS CLI gave up after five silent minutes, and aborted its upload.

## Cause

A copy, a part's copy and a completion sent nothing until they were saved.

## Fix

After 10 s they send 200 and XML's declaration, then a blank every 10 s, and then the result or the error, as S3 does. An error for want of a majority comes sooner, and keeps its status.

That 200 must not pass for success. So it goes only to a client that sends `amz-sdk-invocation-id`, as the AWS SDKs do, which look for an error in the body. It is not sent over HTTP/1.0, where a reply that breaks off
looks whole. The SDK for JavaScript looks only at the first 3000 bytes, so an error that would end later breaks the reply off instead, as does a bug.

**Still open:** other clients hear nothing. One that looks only at the status would take a failed write for a saved one, and we cannot tell it from one that reads on.

## Test

`EarlyReplyTest` is new with the mechanism. The two tests of silence in `WaitingWritesTest` send no such header, and are still expected to fail.

## Cost

Such a reply has no `ETag` or version in its headers, and metrics count it as 200 even if it ends in an error. An SDK may retry a late error that is final.

## What was tried against it

A second tester ran copies and completions on slow disks with the AWS CLI, the SDK for JavaScript, and versions 1 and 2 of that for Java. Midway, two of three holders were paused, or the gateway was killed.
No client took a failure for a success, and no move lost its source. Nor did botocore 1.29, rclone, s3cmd or curl.

Version 2 for Java does not send a call again if its reply breaks off after the 200. It throws "Could not parse XML response". `EarlyReplyTest` does not go through `Router`, so no test would notice if that stopped using the mechanism.

## An attempt for other clients, which failed

HTTP lets a server send `100 Continue` any number of times before its true status. A mock server sent eight and then an error.

| Client | Result |
|---|---|
| curl, and Python's `http.client` | The error. Python's timeout started again with each |
| rclone 1.60 | Failed with "too many 1xx informational responses". Go allowed five |
| `fetch` of Node.js 20 | Failed with "bad response" |
| curl behind nginx 1.22, which spoke HTTP/1.1 to the server | Heard nothing, and timed out |

Without the interim replies all of them got the error. So this would break copies that succeed today, and it was not built.
