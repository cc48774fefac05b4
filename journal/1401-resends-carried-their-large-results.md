# Resends of one id filled a node's heap with their results

> Bug, [load](areas/load.md).

## How it showed

The author ran the reproduction of [entry 205](205-one-entry-killed-every-replica.md) again on a busy host: 3,000 resends at once, of a call with a result of 768 KiB. One node died, and served again after a restart.
Its log was not kept, and about 40 more runs killed none. But in those, nodes had up to 1,052 MB of live objects in a heap of about that size, so we infer that it ran out.

## Cause

Every resend runs early. Its ending then went with its claim to the gateway, and on to the home with the acceptance. So each resend held several copies of the result, outside every budget, only to be refused.

## Fix

An ending of over 64 KiB is not part of the claim. It is committed once the send has been accepted.

## Test

`LargestEndingTest.aLargeEndingGoesToItsHomeOnlyOnceItsSendIsAccepted`. Nobody else has tried to break this fix.

## Cost

A call with such a result takes a second commit. A resend still holds its own ending while it waits for the answer to its claim.
