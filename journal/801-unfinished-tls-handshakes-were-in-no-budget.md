# Unfinished TLS handshakes were in no budget

> Bug, [clients](areas/clients.md).

## How it showed

Strangers each sent a hello of 31 KB that lists 4,400 OCSP responders, and then nothing. The live heap of a node of 1 GiB, which has 354 MB, rose from 24 MB to 335 MB with 3,600 at the
client port, and to 234 MB with 3,000 at the peer port. 3,600 hellos that lacked their last byte made it 170 MB. The node lived, with next to nothing left for what its budgets allow.

## Cause

The JDK keeps what it has parsed until the handshake ends, which here was 480 KB for each. A client's connection is budgeted at 12 KiB, and the peer port only counted its strangers.

## Fix

`UnfinishedHandshakes` counts the bytes that a port's handshakes have received, at 16 times their size. Once half of its room is taken it closes the oldest. One that has been closed counts until its
event loop has let go of it, and with no room at all the newcomer is closed.

## Test

`HostileTlsTest`: the two tests about stalled handshakes failed without the fix. The three attacks now leave 50 MB, 44 MB and 29 MB.

## Cost

At 1 GiB, about 1.4 MB of hellos can wait at the client port, which is some 700 of 2 KB. Beyond that the oldest is closed. The peer port has room for 1 MiB. This memory is beside the budget for connections, and at most as large.

## What was tried against it

A second reader found that [a few long hellos closed honest handshakes](863-a-few-long-hellos-closed-honest-handshakes.md). The one that gives way is now chosen by bytes times age.
