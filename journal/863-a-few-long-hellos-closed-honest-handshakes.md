# A few long hellos closed honest TLS handshakes

> Bug, [clients](areas/clients.md).

## How it showed

A peer's handshake was closed when strangers began 300 others, of 16 KB each, before its second message. One mebibyte from 16 connections is enough for that, so a
trickle of them could keep a slow or distant node from connecting.

## Cause

[The bound on handshakes](801-unfinished-tls-handshakes-were-in-no-budget.md) counts bytes, but closed the oldest, however small it was.

## Fix

It closes the one with the most bytes times age, as a budget for clients does. Age is the number of handshakes that have begun since.

## Test

`HostileTlsTest.aPeersHandshakeOutlastsHundredsOfLongOnesThatBeginAfterIt` failed without the fix. It was not tried on real nodes.

## Cost

Each closing looks at all of a port's unfinished handshakes. A hello of 2 KB can still be closed once some 500 others have begun after it and stalled.

## What was tried against it

A second reader, who ran nothing, found no way to close a handshake sooner than the cost above says. The others need not be long for that, if enough of them are open to fill the room.
