# A job acted twice after a revival

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the fixes to revivals. Six objects were rewritten, and a job acted on them. A revival took them back to their earlier versions, and the job's second walk acted on them again.

**Cause.** A lost delivery is found by a name that had the object's version in it. That is right for a trigger, but a job acts once on each object.

**Fix.** A job's deliveries are named without it.

**Left.** The same test found three more ways to write twice, and no fix has been tried. The rebuilt record of a lost delivery expires like any other, though its event may still be waiting. Retrying all failures includes those
that have writes left. And calls of earlier releases have no receipts. `RevivedShardsTest` shows the first two.

**Test.** `RevivedShardsTest.aJobDoesNotActAgainOnAnObjectThatHasGoneBackToAnEarlierVersion`, which fails without the fix.

**Cost.** `Origin` has a new field.
