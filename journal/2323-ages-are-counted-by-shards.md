# Wrong wall clocks made lifecycle rules delete new objects

> Bug, [store](areas/store.md).

Outside tests showed two ways. A cluster of one whose clock was 60 days behind dated a put so, and a rule of 30 days deleted it once the clock was right. And a node that had once agreed with a majority of wrong clocks never asked again.
By reading, a majority of clocks that jumped ahead would have expired everything. [Comparing clocks](1623-a-clock-that-is-behind-got-new-objects-deleted.md) cannot help when they are all wrong.

**A rule's days must now also have passed on the shard's clock,** which is timed monotonically and moves by at most a minute in one step. A shard stamps each version when it is made and when it becomes noncurrent.

- Old log entries must keep their effect. So stamping begins with the first tick that asks for it, and a version without a stamp counts as made then. A flag on each write would have left old rows without any bound.
- A `Date` has no age. Adding a version's age to its date fails for one that was written under the wrong clock, and delays a past date for old objects. So a rule keeps the time that was left when it was set, as a reading of one shard's clock.
  A restore sets its rules anew. A date that has passed by the node's clock when it is set acts at once, and so does one that 0.2.0 stored, once a majority's clocks reach it.
- `VerifiedWallClock` now only keeps `Last-Modified` right, and asks again each minute. A confirmed clock stays in use if nobody answers, so that an outage refuses no more writes than before. One write a minute may wait for up to a second.

Expiry is now late by the time for which a shard had no leader, and by up to a twelfth, since a tick of a minute is looked for every 5 s. The ticker used to lose another 5 s after each tick, and no longer does.
After an upgrade or a restore, objects wait their full days again. A version takes about 6 bytes more.

Of the other things that go by age, replaced versions, tickets and uploads were on shards' clocks already. Cached renditions can be made again, and a notice that is given up is kept.

`LifecycleTest`, `VersionAgesTest` and `VerifiedWallClockTest` show it.
