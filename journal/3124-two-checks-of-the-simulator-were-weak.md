# Two checks of the simulator were weaker than they looked

> Bug, [testing](areas/testing.md).

**Found by** a review of the tests.

**The 99% of each outage was never checked.** It came after an assertion that is expected to fail. `OutageSimulationTest` now runs its 250 contested outages once, and three tests judge them.

- The 99% of each is a test of its own. It fails in 11 outages, since one late call in under a hundred is too many, so it is expected to.
- So is the test of the calls that are sent just before the shard's return, which are 18 of the 29 late ones among 33,008. Those of the rest that we traced met a burst on full cores.
- No outage may have more than five late calls, which is what a campaign's checker tolerates. That passes, and is the only one of the three that can catch something new.

**Every early run was counted.** A real gateway counts only those of ids that a client has named, so since [that count](2804-an-early-run-is-counted.md) no seed covered the other path. On slow disks it accepts more, and so is the harder one.
Even seeds now count none, and odd ones all. The tests of slow commits and the pinned outages run each seed both ways, and judge each way by itself. No promise broke.

**Cost.** The storms and the other outages cover each way with half of their seeds. To run all of them both ways would add some 900 s of CPU beside the tests of real processes.
