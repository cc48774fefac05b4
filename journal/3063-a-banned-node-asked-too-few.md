# A banned node asked only its neighbours

> Bug, [replication](areas/replication.md).

**Found by** a review of [the check for a ban](2862-banned-nodes-went-on-serving.md), by reading. In a test of four nodes, a banned one whose two neighbours were down never asked the survivor. No old value was shown to be served that way.

**Cause.** It asked those that it gossips with, but any one member may be the only one that knows.

**Fix.** It asks its neighbours and then the other members, 16 in all. Asking every member would have each node of a large cluster dial every other as they start.
So beyond 17 members, a node can still miss the ban if none of those 16 can tell it, until it calls a node that knows.

**Test.** `RevivalTest.aBannedDiskAsksThoseThatAreNotItsNeighboursToo` failed without the fix.

**Cost.** Up to 16 calls after a start or a long pause. A silent member now delays more nodes' starts by 2 s.
