# A reply could escape the budget for clients

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown in a test of `Client` alone.

## Cause

To give back a part, `Client.release` closed all its leases and took a smaller one. If that failed, what it still held was not charged.

## Fix

A lease can shrink, so a connection gives back only what it no longer holds, and takes nothing anew.

## Test

`ClientMemoryTest.whatAConnectionStillHoldsStaysChargedWhenItReleasesTheRest` failed before, and now checks the exact charge. It does not race: a second lease would be
refused because the strangers' part is full.

## Cost

None.

## What was tried against it

A second reader followed shrinking, closing and eviction of one lease against one another, and found no way to give bytes back twice or to keep them. Storms of unread replies on a real node left it serving.
