# One upload form or one presigned URL shut out the owner

> Bug, [clients](areas/clients.md).

## How it showed

Beside 170 silent forms, or 560 unread downloads of one presigned URL, the owner got 503 and functions failed. Strangers could also shut one
another out for ten minutes.

## Cause

Forms and presigned URLs counted as keys. The store's budget for uploads had no part for strangers. And a holder kept its memory as long as it
moved one byte in ten minutes.

## Fix

The rules are in `Budget`, so no route chooses a budget. A budget for clients charges each lease to the connection whose thread takes it. A
connection is a stranger's unless the request's `Authorization` header has proved a key, and strangers get only a part: two thirds for
objects, uploads and replies. When there is no room, the budget closes the connection that has wasted the most, among those that have fallen
behind 64 KiB/s by 2 s, or by 6 s with a key. A stranger never evicts a client with a key, and a function's write can evict either.
The limit on connections is such a budget too.

## Test

`BudgetForClientsTest`; `ClientMemoryTest`, of which three tests fail with eviction taken out; and `SilentStrangersTest`, whose test of signed forms fails
on the old code. Its test of unread downloads opened connections until one got 503, which eviction can put off for ever. It now opens 500 at once,
requires the same of the owner, and also requires that a stranger is served again. In the first reproduction the owner gets 200 in all three cases.

## Cost

While a budget is full, a client on a link slower than 64 KiB/s, or a paused player, loses its connection. Presigned URLs and forms can
use only the strangers' part. Strangers who keep reconnecting still compete with other strangers.

## What was tried against it

A second reader found that downloads well above 64 KiB/s were cut ([322](322-downloads-that-kept-up-were-cut.md)). All three cases of `BudgetForClientsTest` were seen to fail with eviction and the strangers' part taken out.
