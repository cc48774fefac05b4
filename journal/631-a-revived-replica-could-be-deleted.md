# A revived replica could be deleted at the word of those that it had outlived

> Bug, [replication](areas/replication.md).

## How it showed

A reader noticed that `Replicas.remove` compares terms and not eras. The author showed it by handing a revived replica such a proof. It has not been seen on real nodes.

It takes two holders that were given up and were only cut off. They have elections, and replace the third, which has been revived meanwhile. If that one then has their map and does not lead, as just after a restart,
it asks them whether it is still a member. It deleted its replica, with every write that was saved since the revival.

## Cause

A replica is kept if its log goes beyond the proof. A revival does not always raise the term above those that it has lost, so a later era could count as an earlier log.

## Fix

The era is compared first, as it is wherever else a revival matters. So a proof from a later era also removes a replica that has a higher term, which used to stay.

## Test

`RevivalTest.aRevivedReplicaIsNotDeletedAtTheWordOfThoseThatItHasOutlived` was seen to fail without the fix.

## Cost

None.
