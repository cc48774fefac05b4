# After a revival, functions' versions were not exact in JavaScript

> Bug, [replication](areas/replication.md).

## How it showed

By reading [entry 700](700-two-revivals-shared-an-era.md), and then in a test. After a revival of the map's group a function's version was about 8 times 10^17. A client that reads JSON numbers as doubles,
as Node.js does, rounds that to a multiple of 128. So successive deployments seemed to have one `version`, and their invocations one `function_version`.

## Cause

A function's version was a revision of the catalog, which begins at its era's first log index. Eras from the clock moved that from 2^48 to beyond 2^53.

## Fix

It now begins where the era's objects' versions do (`Era.versionAt`). Before the first revival it is the same number as before.

## Test

`FunctionCatalogTest.aFunctionsVersionsRiseThroughRevivalsAndStayExactInJavaScript` was seen to fail without the fix. On real nodes, a deployment after a revival then had the version 475557590000000.

## Cost

None.
