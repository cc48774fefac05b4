# Four listings of objects with much metadata killed a node

> Bug, [clients](areas/clients.md).

## How it showed

With 2,200 empty objects of 900 metadata names each, four listings at once ended a node of 1 GiB.

## Cause

A listing was charged 1 MiB, but each shard sent the whole metadata of every object, with no bound in bytes.

## Fix

A scan leaves out metadata, but for the system's own small notes, and stops at 128 KiB. A listing whose replies outgrow its 1 MiB starts again
with a lease of 8 MiB (`BudgetedLister`). Pages are as full as before. The cache of layouts now weighs metadata by its entries too.

## Test

`UnreadRepliesTest`, whose 1,000 objects and 1,000 uploads have long names and 850 metadata names each, and which fails on the old code. The first reproduction passes, with up to 24 listings at once.

## Cost

A page of long names is asked for twice, and on a node of 1 GiB such listings run one at a time.

## What was tried against it

A second reader looked for users of the metadata that listings now leave out, and found none. `ReadingTest.layoutsWithManyShortMetadataNamesAreNotAllKept` was added for the cache's weights, and was seen to fail without them.
