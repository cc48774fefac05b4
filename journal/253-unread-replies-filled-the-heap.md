# Listings and records that were never read killed a node

> Bug, [clients](areas/clients.md).

## How it showed

105 unread listings, without credentials, killed a node of 1 GiB. So did about 600 slow readers of an invocation's record, on one of 3 GiB.

## Cause

A reply that was built whole stayed on the heap for up to ten minutes, in no budget. So did a reply that a peer had yet to send.

## Fix

`Exchange.send`, which every reply passes, charges its body and its headers to the connection ([251](251-silent-heads-filled-the-heap.md)). It does not
wait for room, because the reply exists already. Without room a read gets 503. Any other request has been carried out, so it gets 504 with the
reply's `Location`, and is never called refused. XML is encoded piece by piece, and bodies are sent in pieces of 64 KiB.

A peer charges a query's reply of over 16 KiB to its control lane, and refuses the query if there is no room. Replies to commands are not
charged there: to drop one would put its command in doubt.

Reading the routes found more that was held while a request waited: the metadata of a copy's source, a completion's parts and metadata, and the
pages of `ListParts` and `ListMultipartUploads`. These are charged now.

## Test

`ClientMemoryTest`, `TransportTest.largeRepliesToQueriesAreChargedUntilTheyHaveBeenSent`, and `UnreadRepliesTest`, which asks for the seven
largest replies on 3,000 connections each, and fails on the old code. The first reproductions now leave the node well, beside 400 listings
and 2,000 readers.

## Cost

A node of 1 GiB holds about 23 MiB of large replies at once, and beyond that answers 503 or 504. A large body is copied once more.

## What was tried against it

A second reader looked for a refusal after a change and found none, but the 504 lacked its invocation's id ([323](323-refusals-for-memory-lacked-their-id.md)). `WaitingWritesTest` now shows the charges of copies and completions, and `TransportTest.aQueryWhoseReplyFindsNoRoomIsRefused` that of a peer's reply. These and the earlier case of `TransportTest` were seen to fail with the charges taken out.
