# A revival could leave two triggers of one name

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 760](760-triggers-filled-a-segment-of-the-catalog.md), in a test of the real catalog. A revival lost a trigger that one node still had in its copy. The trigger was made again through another node, and got another slot.
The first node then had both, and its next change would give both to everybody. Each version was acted on twice, and deleting the trigger left the lost one at work.

## Cause

Segments are merged one by one. While the name decided the segment, the new entry's segment replaced the lost one. With slots they can be in different segments.

## Fix

Of the entries with one name only the latest counts, by era and then by time. Replacing or deleting the trigger removes the others.

A lost entry that no other node had seen could still turn up after its name had been made again and deleted. [Entry 633](633-what-a-revival-had-lost-came-back-after-its-removal.md) mends that.

## Test

The last two cases of `TriggerCatalogTest` were seen to fail without the fix.

## Cost

None. A name that is deleted and used again at once is no longer listed twice.

## What was tried against it

A second reader found that every reader of the triggers takes the later entry. By reading, the hidden one still takes a slot and counts towards its key's 32 until the name is replaced or deleted.
