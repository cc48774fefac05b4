# A key's triggers could fill a segment of the catalog

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading, and then in a test of the real catalog. One key made triggers whose names hash to one segment, until that was full. The owner's next entry there was refused as "the catalog is full", which is a 507.
So a key could keep the owner from making a given bucket or deploying a given function.

## Cause

A trigger's entry was named by its maker, and the name decides the segment. A trigger could also take three times the 8 KiB of its body, since each character of four bytes was saved as two escapes.

## Fix

A trigger takes one of 256 slots, of which each segment has four, and keeps its name in its value. A new one goes to the emptiest segment that has a free slot. Those characters are saved as they came.
What still grows when it is written afresh is a number such as `1e-6`, by less than twice, so four triggers take under half of a segment.

We went through every change of the catalog. Triggers are the only entries that a key can make or enlarge at will.

## Test

The first two cases of `TriggerCatalogTest`, and the first of `TriggerDraftTest`, were seen to fail without the fix.

## Cost

`Subscription` has a name, and its entry another key. Replacing or deleting a trigger is now tried again after any concurrent change of the catalog, as making one always was.

## What was tried against it

A second reader found that a name can come to have two slots, which is [journal 843](843-a-revival-could-leave-two-triggers-of-one-name.md). By reading, a replacement that races a deletion is safe, since each depends on every segment,
and a reused name gets a new id, and so none of the old one's events.
