# Calls that were short of memory were accepted, and timed out (partly mended)

> Bug, [load](areas/load.md).

**Found** as a lead by an outside test of overload. Sixty clients called a fork with 24 MiB of results, on a node of 1 GiB that has room for one or two. 48 of 60 calls were accepted and failed as `timed_out`.

**Cause.** A wait for memory did not defer a call's acceptance. And each call took a part of what it needed, until none could go on. One was then evicted every 200 ms, and what that freed went to whichever asked next.

**Fix.** While any call of a function has had to wait for memory, or its results pile up, a node accepts only three of its calls, or one for each core (`LongRunLimiter`). The rest run on, and are refused unless they commit within 3 s.
And a deadlock evicts the younger half of the calls that can still be refused.

Three nodes shared three cores, and each load ran once for 8 s:

| | Forks with 24 MiB of results | 100 clients, 8 MiB of heap and of results |
|---|---|---|
| Before | 12 succeeded, 48 timed out | 12 succeeded |
| Only holding back | 6 succeeded | None succeeded |
| **Both** | **31 succeeded** | **23 succeeded** |

All other calls got 429. Holding back alone was the first guess, but calls that are held back keep their memory.

**Still open.** In one of four runs of the first load with this fix, 41 of 59 accepted calls timed out. Probably the cores were so slow that nobody had lacked memory yet when the burst was accepted.
Admission would have to forecast a call's memory. `aBurstThatIsStillFillingTheMemoryIsNotAcceptedWhole` is expected to fail.

**Tests.** `LongRunLimiterTest.onlyAFewOfABurstThatIsShortOfMemoryAreAccepted` and `GuestMemoryPoolTest.aDeadlockEvictsTheYoungerHalfOfTheCallsThatCanBeRefused`.

**Cost.** In a shortage, a call of over 3 s can be refused though it would have succeeded. Of 100 clients that each read 60 MiB, 111 calls succeeded before, and 20 and 49 after, on cores whose other load varied.
