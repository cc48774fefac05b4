# A gateway's wrong clock starved rivals for a key

> Bug, [invocations](areas/invocations.md).

**Found by** an outside check of recorded histories. Six clients appended to one key, and one gateway's wall clock was moved by 60 s. Ahead, all 18 of its calls got 429. Behind, 14 of 17 calls at the other gateways were refused or failed.

**Cause.** A call's rank in a key's queue, and the age by which one round gives way to another, were its gateway's wall clock.

| Option | Verdict |
|---|---|
| Send each call's age, and let the key's leader make a rank of it | Two leaders could then order two calls differently, by the time that a message takes. Each would hold one key and wait for the other, renewing its lease. A round's name must also be the same everywhere |
| **A clock that the nodes share** | Chosen. `RankClock` starts from the date, runs on the monotonic clock, and jumps to any later reading of a peer |

The request carries that clock's offset from its date. A stored request has none, so its rounds keep their names.

With the clock 60 s behind, the two clients of that gateway then had 21 calls served and the four others 43, each within 1.2 s. With it ahead, no call was refused or failed, but that gateway's calls took 3.7 s.
They had their turns, and were stopped while they computed, and run again by their homes. We think that libfaketime moves the clock of a thread's CPU time too, and did not confirm it.

**Test.** `RankClockTest`.

**Cost.** One field in a stored request, the call `rank.exchange`, and one such message a second from each node, over the connections by which the map spreads.

**Not changed.** Recovery still compares a request's date with its home's boot and start, to excuse an attempt that a power cut killed. A wrong clock there changes how many attempts or seconds a call gets after a restart.
