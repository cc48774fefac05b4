# Writes to a shard that was down took every buffer

> Bug, [clients](areas/clients.md).

## How it showed

Two of five nodes of 1 GiB were killed. One node then got 20 uploads a second, of 500 KB, for keys whose shards were down. Of 40 downloads and uploads on healthy shards at that node, 12 got 503
and 16 more took over a second. Ten copies a second did the same. Eight full batches of deletes a second made 4 of the 40 late or refused.

## Cause

Each of those requests took its buffers, at the gateway and in the store, and then waited 7 s for its shard. A node has such buffers for some dozens of requests.

## Fix

An upload of over 8 KiB, a copy and a completion ask the node's circuit breaker first. While it is open they look their key up before they take buffers, and so wait without them, and get 503 after the same 7 s.
Batches, aborts and listings of uploads and parts may wait for any shard, so together they get only half of the memory for objects. A completion is charged for its deletes only once it has found its parts.

## Test

Two tests in `WaitingWritesTest` failed without the fix. Beside the same uploads, copies or batches, all 40 requests now get 200 within a second.

## Cost

A node of 1 GiB works on about half as many full batches or aborts at once as before. Those that wait for a dead shard can still make other batches get `SlowDown`.
Until the breaker has opened, in the first seconds of an outage, writes wait with their buffers.

## What was tried against it

A second reader followed the look-up before a write and the halved budget through the code, and found no wrong answer and no request that can never fit. Nothing was run.
