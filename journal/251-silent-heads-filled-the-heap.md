# Strangers' silent requests filled the heap

> Bug, [clients](areas/clients.md).

## How it showed

About 320 silent connections, each with 5,300 tiny headers, killed a node of 1 GiB that allows 3,700. Many parameters, pipelined requests and unfinished forms also held far more than the 12 KiB that a connection was budgeted.

## Cause

Limits counted bytes on the wire. What those bytes were decoded into was in no budget.

## Fix

Each connection has an account, `Client`. The decoder charges an unfinished head or trailer to it, `Inbox` every decoded message, and
`Request` the bytes of a form or a small body as they arrive. The first 8 KiB are free, so an ordinary request is served even while the
budget is full. The rest comes from half of the budget for connections, of which strangers get two thirds. Without room the answer is 503.

A head may have 1,100 headers, which is what 2 KiB of metadata can need, and a query 256 parameters. A small piece of a body that has to
queue is copied, since it would keep its whole receive buffer.

## Test

`ClientMemoryTest`, with each of these shapes. It uses new interfaces, so it was run with the charge taken out of `Client`, and failed.
In the first reproduction the owner now gets 200 beside 1,500 such connections.

## Cost

A request with an unusually large head can get 503 while strangers fill their part, even if it has a key, since the key is checked
after the head is read. Speed was not measured.

## What was tried against it

A second reader found that the 503 for a head had no `Retry-After` ([323](323-refusals-for-memory-lacked-their-id.md)). The copying of small pieces now has a case in `ClientMemoryTest`, which was seen to fail without it.
