# A timer kept strangers' closed connections in memory

> Bug, [clients](areas/clients.md).

## How it showed

100,000 connections to the peer port in 17 s, each of which sent one byte and hung up, raised the live heap of a node with TLS from 26 MB to 151 MB.

## Cause

The handshake's timeout was never cancelled. For 5 s it kept the closed connection's handlers, with its TLS engine, and the limit of 1,024 strangers counts only open ones.

## Fix

The timer is cancelled when the handshake ends.

## Test

`HandshakeTest` failed without the fix. The same connections now leave 27 MB.

## Cost

None.

## What was tried against it

A second reader read the change, and found nothing.
