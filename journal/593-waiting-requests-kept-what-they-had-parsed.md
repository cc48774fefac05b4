# Waiting requests kept what they had parsed in no budget

> Bug, [clients](areas/clients.md).

## How it showed

3,000 requests for one rendition of a slow function, with `format=auto` and an option of 8 KB of nested objects. 450 were let in and waited. The live heap of a node of 1 GiB was then 275 MB of its 354 MB. The node
lived, but had little left for what its budgets allow.

By reading, a stranger's CORS preflight did the like while its node waited for the catalog, with 8,000 names in `Access-Control-Request-Headers`. That was not run on a node.

## Cause

A connection is charged for the text of its request's head. The option's tree took about forty times that, and the list of names about twenty-five times. Both were kept during the wait.

## Fix

An option that is a list or an object is kept as its text. A preflight has the bucket's rules before it splits its names.

## Test

`RenditionOptionsTest.aNestedValueIsNotKeptAsATree` and `CorsRulesTest.aPreflightDoesNotParseItsHeadersBeforeItWaitsForTheCatalog` both failed without the fix. The same 3,000 requests now leave 101 MB live.

## Cost

None. The function gets the same arguments, so renditions keep their ids.

## What was tried against it

A second reader followed a nested option into the arguments, the signed URL and the rendition's id. By reading, all have the same text as before.
