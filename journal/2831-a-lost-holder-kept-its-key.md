# A lost holder kept its key for longer than a call lasts

> Bug, [invocations](areas/invocations.md).

**Found by** [the same trace](2830-blind-writers-and-holders-starved-each-other.md). A call queued for ten seconds, until it failed, at an output that only it wrote. We infer that the turn was that of its own earlier run.

**Cause.** Swamped leaders refuse calls, `turn.end` among them: a later trace of one campaign had a hundred. On such cores [a lease is stretched tenfold](2020-a-turn-outlasts-its-commit.md), so to 30 s for a holder that reserves.
One time stood for both "is it alive" and "is it getting anywhere".

**Fix.** The holder's node says a few times a second that it lives. Whoever is not heard of for 3 s of real time loses its turn. The lease still bounds a holder that lives and makes no progress.
To cap the stretch instead would take the turns of slow holders again.

**Test.** `TurnQueueTest.oneThatIsNotHeardOfDoesNot`. The test before it let a silent holder keep a stretched lease, and its holder now says that it lives.

**Cost.** A new call, `turn.alive`, four times a second for each turn that lasts over a quarter of a second. A leader that refuses all of a holder's reports for 3 s ends a live turn.
