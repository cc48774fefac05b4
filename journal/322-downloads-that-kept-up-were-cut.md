# Downloads that kept up were cut

> Bug, [clients](areas/clients.md).

## How it showed

With a budget full, a stranger who read a steady 128 KiB/s lost the connection after 6 s, although [only those under 64 KiB/s](255-one-form-shut-out-the-owner.md) should give way.

## Cause

A client got its credit, of at most 4 s, when a piece was handed to Netty, and none while it read that piece. A download's pieces have up to 4 MiB,
so by arithmetic even 600 KiB/s could be too slow. Also, the kernel reports room in a socket only once a third of its buffer is free.

## Fix

Credit is given for bytes that the socket has taken. Once a second, a waiting connection gives the socket whatever fits, and counts what is left.

## Test

`ClientMemoryTest.aDownloadThatKeepsUpIsNotCutHoweverLargeItsPieces` was seen to fail without the fix, and also with only the extra write taken out.
`aDownloadThatStopsGivesWay` guards the other side.

## Cost

A connection that waits for its client wakes once a second. A silent one may give way a second later than before.
