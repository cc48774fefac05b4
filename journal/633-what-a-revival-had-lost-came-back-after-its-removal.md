# A trigger or a key that a revival had lost came back after its removal

> Bug, [clients](areas/clients.md).

## How it showed

[Entry 843](843-a-revival-could-leave-two-triggers-of-one-name.md) admitted it for triggers. The author showed it in tests of the real catalog, and found that it holds for keys too.
A revival loses an entry that one node still has in its copy. It is deleted or revoked through another node, and that returns. The first node went on using it, and its next change gave it to everybody.

## Cause

A removal wrote only the segments in which it found an entry. A node's copy of any other segment still had the highest revision, though the groups had lost it.

## Fix

A removal also writes a segment that has no such entry, if nothing has written it since the revival. A trigger may have been in any slot, so its deletion first writes every such segment. Their new revisions are above all that were lost.

## Test

`CatalogTest.anEntryThatEveryGroupHasLostIsRemovedFromANodeThatRemembersIt` and `TriggerCatalogTest.norIfItIsDeletedThroughANodeThatHasNeverSeenTheLostOne` were seen to fail without the fix.

## Cost

None in a cluster whose map's group has never been revived. After a revival, the first deletion of a trigger makes up to 16 more changes, and may have to be repeated after a 503 or a 504.
Whatever else only a node remembers of those segments is then lost for good, as it is by any change to a segment.

## What was tried against it

A tester revived three real nodes from one, and deleted 32 triggers at once through all three. Each deletion succeeded at the first try, and none came back. No lost entry was staged.
