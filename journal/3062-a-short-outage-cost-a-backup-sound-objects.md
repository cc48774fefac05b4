# A short outage cost a backup sound objects

> Bug, [media](areas/media.md).

**Found by** an outside test of the operator's tools, by reading. A mock of a node confirmed it. It was not tried on real nodes.

**Cause.** After its [first loss](2713-one-unreadable-version-stopped-backups.md), a backup tries each download for only 3 s. It then asked for the catalog, to tell damage from an outage. But the catalog survives the outage of a shard, so that shard's objects were named as unreadable.
A last try that was refused as busy counted as a loss too.

**Fix.** Before it gives a version up, the backup lists that key's versions, which waits five minutes for its shard or ends the run. A busy cluster is always waited for.

**Test.** `BackupRunTest.aShardThatIsDownForAMinuteAfterALossCostsNoSoundObject` failed without the fix.

**Cost.** One more request for each version that cannot be read.
