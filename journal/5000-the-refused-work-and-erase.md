# The refused work stays, without `erase`

> Decision, [testing](areas/testing.md). CI refused a day's work for one test. Its fixes and its manual are kept, and its one new feature is not.

**The problem.** The work that ended at 9ae28767 failed CI in `HttpServerTest`, [by that test's own race](5001-a-test-assumed-an-order-of-two-threads.md). Its commits were not kept, only their final tree. So it is the single commit 77d35aefd,
and the ids in entries 4200 to 4450 name commits that this repository does not have.

**`erase` is taken out** in 6b6c51649. It destroys data, it was never released, and this round adds no features. Commit 77d35aefd has all of it, and [4320](4320-erasing-a-prefix.md) its design.
It reached into 40 files, mostly to purge logs and tables. Files that had no other change went back to 54b080bd. No stored format has a trace of it.

**A loss of access that came to light.** That tree listed V52 as released in place of V51. A folder of 54b080bd would have been refused, and no test started one. `KilledV51ClusterUpgradeTest` now does,
with calls that are held at each step of their commits, workflows in five states that each have a file open, a bucket that follows an origin, and a kept delete.

**The upgrade from 54b080bd stops the cluster once.** Its manual promised rolling upgrades from then on. But the fixes of this release change what nodes send each other, and keeping both protocols would keep the bugs that they mend.

## What its last check had found

None of these was traced then. They are bugs until they are.

| Check | Failure |
|---|---|
| `chaos --minutes 2 --storage 4 --compute 1 --rate 15` on crowded cores | Seeds 429010 and 429015 (`races`), 429012 (`workflows`), 429013 and 429018 (`triggers`) and 429019 (`hot_key`) each broke a promise of time. [4290](4290-the-release-checked-from-outside.md) has which |
| Ten times the capacity, on 23 nodes | Two of three runs served 0.37 and 0.39 of it ([4411](4411-flood-churn-and-restart-on-32-cores.md)) |
| Churn at 80% of capacity, and a restart of all | 79% to 98% on time, and both failed three of three (4411) |
