# Replies to resends and look-ups were in no budget

> Bug, [load](areas/load.md).

## How it showed

By reading. A resend of a few hundred bytes made its home's leader hold the whole record, of up to about 1 MiB, until the gateway had read it. And the gateway did not
charge that record, or the one from a look-up, until it sent its own reply. Thousands that arrive together, as when a shard answers again, could so all be on the heap.

## Cause

A reply to a command cannot be refused for lack of room, since that would put the command in doubt. And a gateway did not know a record's size before it had the record.

## Fix

A home tells a resend or a look-up only the size of a record of over 8 KiB. The gateway takes that much from the functions' budget, and then asks with a query, which the
peer can charge and refuse. If that fails, a resend gets 504 and not 503, because its id is known to have been accepted.

The other replies to a home's commands were read through. They are small, or repeat what the command held, or go to the few attempts of one invocation.

## Test

`LargeRecordsTest.aResendGetsALargeRecordThoughTheLeadersReplyIsSmall` and `aLargeRecordIsChargedBeforeItIsAskedFor`, both seen to fail with the limit taken out.
Its case for the replies of one entry now repeats the accepted send, since another send no longer gets a large reply.

## Cost

A resend or a look-up of a large record takes one more query. The query and the reply have a new form.

## What was tried against it

A second reader followed a record that expires, grows or is replaced between the two questions, and a resend that its key's share refuses. Each gives the right record, or 503 or 504, and never a 404 or 409 that is untrue. Nothing was run.
