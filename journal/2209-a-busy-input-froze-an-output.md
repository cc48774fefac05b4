# A busy input froze an output of many

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** A function looked up 300 counters and put a summary. While a client kept putting one counter, every call but the first failed as `conflict`.

**Cause.** A version of over 256 inputs is always suspect, and the only way to clear it was that all inputs were still current.

**Fix.** A run that was held back looks its outputs up before it reads anything again. Those versions cannot be from later inputs, so its writes clear them (`AttemptInputs.beforeReading`).
Rivals for one output would spoil that for one another. So a run that has listed, or that is held back a second time, first takes the output's turn.

**Test.** `OutputOrderTest.aSourceThatNeverRestsFreezesNoOutputThatWasLookedUpFirst`, and `OverlaidEffectsTest.aRunThatWasHeldBackLooksItsOutputUpFirstAndThenQueuesForIt`.

**Cost.** Such a call runs twice. An attempt's luggage has a new field.
