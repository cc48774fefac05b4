# `revive` picked a damaged copy, and overlooked sound ones

> Bug, [media](areas/media.md).

**Found by** outside tests of the operator's tools and of bad disks.

- Two nodes were restored from backups, and one blob file of the third had a flipped bit. `revive` answered 200 three times, each time from that copy. 7 of 80 objects stayed unreadable, though both backups had them.
- Replicas that one passing read error had sent to `damaged/` were whole, and `revive` said that no copy was left.

**Cause.** Copies were ranked by their logs alone, and no file was read. A folder's name counted as proof that it was of no use. And success meant only that each heir had been told to start.

**Fix.** Each copy that a plan picks is read against its checksums. If it fails, the plan is made again with sound copies first, and names the damaged one, which is then kept for good.
`damaged/` is surveyed like `kept/`. The request succeeds only once each revived group's leader has told the map of its new epoch.

Checking every copy in the survey would read all tables of all nodes, even of groups that need no revival. Refusing every damaged copy would leave only `--empty` for a shard with one bad block, so one is still used if its epoch has no other.

**Left.** A sound copy wins however old it is. `--dry-run` shows where both end. To use the damaged one instead, move the other away.

**Tests.** In `RetiredCopiesTest`, `aDamagedCopyIsPassedOverThoughItsLogIsTheLongest` and `aCopyThatWasDiscardedForAnErrorWhichHasPassedIsUsed`.

**Cost.** A revival reads the tables that it uses once. If that outlasts the request, its repeat carries on. The call `revival.verify` and the plan's `damaged` are new.
