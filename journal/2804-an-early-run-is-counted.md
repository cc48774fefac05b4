# A resend ran before its home had counted it

> Bug, [invocations](areas/invocations.md).

**Found by** reading, and left open by [entry 338](338-an-early-run-is-not-counted.md) for its cost.

**How it showed.** In the simulator, the resends of one id whose function kills its node killed a node each.

**Cause.** A gateway started the function before it asked home, and a run that dies with its node leaves no trace.

**Fix.** Home notes an id's early run before it begins (`EarlyRuns`). A send that finds a note or a record is accepted first. So an id has one early run, with its hedge, beyond its five attempts.

- An id that the gateway has just made cannot be a resend, so it needs no note. Nor does a rendition's.
- A refusal removes the note, in place of its look-up, so that the next send can be refused too. It does so only once the attempt has been heard from, since a silent one may have killed its node.
- The time for the note is added to the 3 s for which a send may be held back. Without that, up to 14% of the calls were refused at 2 s a commit, where none had been.
- A resend of a recorded call no longer runs at all, so `SpeculationBudget` has lost its account of those.

**Tests.** `DeadlyFunctionTest`, which was expected to fail, and `EarlyAttemptClaimServiceTest`.

**Cost.** A call that names its id, and a trigger's, takes one more command before it starts. One that is refused after it has started takes two commands, where it took none. After a gateway has died, the resends of its calls are accepted
without a chance to refuse them for a dead shard or a queue. A send must still be proposed within 5 s, so slow shards refuse more. Of 1,200 simulated calls of one key, of which 200 come before the disks turn slow:

| A commit's time | 2 s | 4 s | 5 s | 7 s |
|---|---|---|---|---|
| Succeeded before | 1,200 | 596 | 537 | 409 |
| Succeed now | 1,200 | 327 | 200 | 200 |

Homes have two new commands and a new kind of row.
