# A closed connection delivered its requests much later

> Bug, [invocations](areas/invocations.md).

## How it showed

In seed 7018 of [journal 33](33-what-the-campaigns-found.md), a gateway was cut off just after a send. A look-up got 404 after 53 s, and then the invocation ran and wrote once.
That was put down to a retransmission, without proof.

## Cause

A node closes a connection after 5 s of silence, and fails its calls. But an ordinary close leaves the unsent bytes with the kernel, which goes on
retransmitting them for minutes. A test with a stalled link shows it: the whole request arrived after its call had failed and its connection was closed.
That fits the record of seed 7018. We did not run that campaign again.

## Fix

The calling end of a connection sets `SO_LINGER` to 0. Closing it, or the death of its process, now discards what the peer has not received.

A 404 is still not final, and cannot be. A send that has had no reply may be in the client's own socket, where no node can know of it. The 404 was true when it
was given, and the send ran once.

## Test

`TransportTest.aRequestThatASilentLinkHasNotTakenIsNotDeliveredLongAfterItsCallHasFailed`. Without the fix, all 24 KiB were delivered.

## Cost

Peers see a reset where they saw an end of stream.

## What was tried against it

By reading only: a request that was delivered just before the reset is still possible, and is what the stamps and the names of writes deal with. Nothing was found.
