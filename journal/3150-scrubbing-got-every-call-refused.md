# Scrubbing a slow disk got every call refused

> Bug, [store](areas/store.md).

**Found by** a run of CI. `StalledDiskTest` sends 40 calls to a disk of 1 MiB/s, and expects some to succeed. All 40 got 429.

**Wrong guess.** That a starved node had used up the calls' 600 ms before they reached the disk. That cannot refuse the first call, since a
disk with next to no queue takes any read.

**Cause.** Forty bursts with counters showed the node reading up to 2 MiB more than its clients had asked for, and exactly one call succeeding
in those bursts. It was the scrubber. One of its frames is 250 ms at that speed, so the queue was never short, and a read that cannot be on
time is taken only when it is. Scrubbing takes whatever clients leave. So it kept the whole disk until its pass ended, and every call, pull and
download that needed the disk was refused meanwhile.

**Fix.** A disk that has no client's read reports no backlog. Its speed is still reported, which is what shows a stall.
Leaving only the *waiting* background reads out of the backlog would not do: the two at the disk are already too much.

**Cost.** The first call at such a disk is accepted, and waits for the background reads at the disk and for those that have waited 2 s.

**Tests.** `DiskSchedulerTest.backgroundWorkAloneGetsNoClientRefused`, and `StalledDiskTest.scrubbingDoesNotGetThemAllRefused`, which waits for the
scrubber: 3 of 3 runs failed without the fix, and 0 of 3 with it. The test that CI failed is as it was.
