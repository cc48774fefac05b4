# Listings of a large catalog killed a node

> Bug, [clients](areas/clients.md).

## How it showed

It was found by reading the routes whose largest replies had not been tried. With 1,000 keys of 4 KB, 500 requests for `/v1/keys` at once ended a node of 512 MiB that had 128 carrier threads.

## Cause

A reply is charged once it has been built, so each carrier can hold one that is not. That is harmless for a page, but `/v1/keys` and `/v1/functions` show a whole section of the catalog, of up to 8 MiB.

## Fix

Each of the two is built for one request at a time. Another waits 1.5 s for its turn, and then gets 503.

## Test

`LargeCatalogRepliesTest`, whose node died without the fix. It asks only for the keys.

## Cost

Many such listings at once can get 503.

## What was tried against it

A second reader asked a node of 1 GiB with 32 carrier threads for each large reply, on 120 to 3,000 connections that read none: 1,500 functions (19 MB), deletions (8 MB), uploads (4 MB), a trigger's
failures (3 MB), triggers (2 MB), parts, the console, metrics and status. It lived, in at most 610 MiB. So it did under hostile XML, JSON and forms, with and without a key, except for [one policy](542-a-small-policy-killed-a-node.md).
The cluster had one node, so the status and the console's surveys were small.
