# The cluster was settled while a holder lacked files

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools, with no fault. A node was stopped, missed 40 objects, and was started. For 3 s the cluster was settled while it had none of them.
A rolling restart polls for just that, and would have taken the next node away.

**Cause.** A missing file had 3 s of grace, because an upload's third copy is often late. That was counted from when the process noticed the file. And a replica that had not looked yet lacked nothing.

**Fix.** Only a file that its uploader is still sending has that grace. A replica is behind until its walk has reached the end, and again whenever the walk goes back.
A node whose log has just caught up stays behind for one more roll call, since only those entries tell it what it lacks.

Dating the grace from the commit would need a clock that the nodes share, and the shard's own moves only once a minute.

**Left.** A node that was cut off and not restarted looks at its new entries within half a second, and the roll call waits one. On a starved machine the look can come later.

**Test.** `LastFilesTest.aHolderIsBehindFromItsStartUntilItHasTheFilesThatItMissed`.

**Cost.** A cluster settles a second later. Under heavy uploads, a holder is more often shown as behind for a moment.
