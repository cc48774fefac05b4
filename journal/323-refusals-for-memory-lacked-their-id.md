# Replies for want of memory lacked the id, or the time to retry

> Bug, [clients](areas/clients.md).

## How it showed

An invocation whose record found no room got 504 with `"id": null`, although the documents tell the client to send it again with that id. A client that had
given no key could only run it twice. A head that found no room got 503 without `Retry-After`, and no refused head had an `x-amz-request-id`.

## Cause

The first error is worded outside the endpoint that knows the id. The others are sent before there is a request.

## Fix

The id is taken from the reply's `Location`. Refused heads get both headers. They still have no body, since the node has not kept the path that would choose its dialect.

## Test

`InvocationEndpointsTest` and `ClientMemoryTest.headsThatFindNoRoomAreRefusedAndOrdinaryOnesAreStillServed`. Both were seen to fail without the fix.

## Cost

None.
