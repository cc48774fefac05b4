# A disk that died in a sync never returned

> Bug, [replication](areas/replication.md).

**Problem.** `SeveralDisksTest` passed three times and then failed: its disk was mounted again, and the node never used it. A copy of the test that repeats the power cut showed why in its fourth round.
The cut usually falls between two syncs, and a probe finds the disk dead. When it fell in a sync, the disk was barred until the node restarted. So whether a replaced disk was used depended on chance.

| Option | Verdict |
|---|---|
| Restart the node in the test | It hides what an operator would meet |
| Take the disk back once a probe has seen it gone | A disk that is mounted again between two probes is never seen gone |
| Take it back at the next probe | A disk that passes probes and fails syncs would come and go every two seconds, and each time repair starts its walk over |
| **Open it anew after a rest of 10 s, which doubles each time** | Chosen. Opening does all that a restart does for that disk, and work that began before the failure still cannot succeed |

The copy then passed 14 rounds, in three of which the cut fell in a sync. The test itself is unchanged.
