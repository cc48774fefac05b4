# Writers who take no turns spoilt slow turns

> Bug, [invocations](areas/invocations.md).

**Found by** CI, where `CampaignTest` had one of 284 accepted calls fail with a majority. That run kept no trace, so its cause is not known.

We ran the same campaign on three cores, and logged each acceptance, turn and step. One call failed as `conflict`, after the power cut. It and most of the slowest that were sent after the cut had the same story:

- The call had a log's turn, which took 2 to 3 s on the cold nodes. A blind append or a client's put, which take no turns, changed the key meanwhile.
- It learnt that only after its plan, aborted, queued again and ran again. Each such loss cost every call behind it 2 to 3 s. The campaign had 32.
- It now reserved its keys. But while it waited for a further key, each renewal of those that it held committed the reservation again, at 0.3 to 0.7 s each.

**Fix.**

- While a leader's leases are stretched fivefold, every turn at a key that several calls have asked for reserves it.
- An attempt that follows a lost one reserves its keys from the start, as a run does that has lost in its turn.
- A renewal commits nothing.
- [A writer that has been passed goes before the next turn](2361-readers-under-locks-shut-out-writers.md), so the reservations do not shut blind appends out.

**Result.** One campaign ran with these rules, on three cores of a busier host. It passed, with 323 of 323, as the one before had with 467 of 467. So a gain is not shown. It still had 26 such losses.
Five calls failed around the power cut, which the checker excuses: retries on cold nodes needed more than their 18 s, and one call was accepted before its code had loaded. The known issue stays.
A further campaign, on four cores beside a build, passed with 516 of 516 and had 16 such losses.

**Wrong guesses.** We expected live rounds that were aborted after their second, and dead holders that kept their stretched leases. The trace had no abort, and its slowest calls waited for no dead holder.

**Tests.** `TurnsTest.onBusyCoresEveryTurnAtASharedKeyReservesIt` and `AttemptKeyTurnsTest`.

**Cost.** One more log entry for each such turn. On busy cores, blind appends and clients' puts of a contended key wait for a turn, for up to 3 s.
