# A node that was cut off used CORS rules that had been deleted

> Bug, [clients](areas/clients.md).

## How it showed

A tester who checked the promises from outside cut a node off, and deleted a bucket's rules at another. Once that had returned, the first node still allowed the old origin, in preflights and in replies.

## Cause

A node without a lease fell back on its last copy of the rules, so that a page could read its 503. That was on purpose, but it broke the promise that no node uses the old ones.

## Fix

The fall-back is gone. Without a lease a preflight gets 503, and other replies have no CORS headers.

## Test

`EndedRightsTest.aNodeThatCannotReadTheCatalogDoesNotUseCorsRulesThatWereDeleted` failed without the fix. The tester's case passes.

## Cost

A page sees a network error, and not a 503, from a node that has no lease and cannot get one within a second.

## What was tried against it

A tester sent requests and preflights after idle times, while each of three storage nodes in turn was paused, and after a cut had healed. All had their headers. A node that was cut off answered 503 after 7 s.
