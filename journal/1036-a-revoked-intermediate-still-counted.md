# A revoked intermediate certificate still counted

> Bug, [clients](areas/clients.md).

## How it showed

A tester found it by reading. It needs a team's own authority, since `driftwood certs` makes no intermediates.

## Cause

Only the peer's own certificate was looked up in the lists.

## Fix

So is every other that it shows, and every one in `tls.ca` that signed any of those, since a peer need not show that.

## Test

`IntermediatesTest`, with the intermediate shown and not shown. Both were admitted without the fix.

## Cost

A few more signatures are checked for each new connection between nodes, and for each open one when the list changes.
