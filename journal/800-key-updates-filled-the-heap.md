# One stranger's TLS key updates filled the heap

> Bug, [clients](areas/clients.md).

## How it showed

One connection to the client port, with no key, finished its TLS 1.3 handshake and then asked for new keys 1.4 million times without reading.
The live heap of a node of 1 GiB, which has 354 MB, rose from 26 MB to 331 MB, and stayed there while the connection was open. The node did not die in that run.

## Cause

The engine answers each key update with one of its own, and Netty queues that whether or not the socket takes it. Such records hold no data, so they never reach the
handlers that charge a connection or stop reading from it. A renegotiation, and a handshake message that is never finished, pass those handlers by in the same way.

## Fix

`BoundedSession` closes a connection once it has sent over 1 KiB of records without data after its handshake. At the peer port that applies until the peer is admitted.

## Test

`HostileTlsTest`: the two tests about keys that keep changing failed without the fix. The same client is now hung up on within 0.1 s, and the heap stays at 26 MB.

## Cost

A client gets some dozens of key updates on one connection, and only a few renegotiations. It can then connect again.

## What was tried against it

A second reader traced, by reading, which records count and when a peer becomes trusted, and found no honest use that is cut off beyond that cost. `RollingRestartTest` passed.
