# Readers under locks shut out a key's writers

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of commits. 48 clients called a function that took a lock of its own and read shared settings. All 10 puts and deletes of the settings got 503 or 504 after 7 s.

**Cause.** The rows of checks overlap, so the key was never free. A writer reserved its key only against blind appends, and checks passed every reservation.

**Fix.** A writer that meets a check's row reserves the key. So does any writer without rows of its own that is held up a second time, since it has no age to get its way by. Such a reservation keeps checks out too, and the key's queue
grants no turn for up to a second while it stands, since the next holder's reservation would replace it.

Making every reservation bar checks was rejected. Old log entries would change their effect. A reader that had lost twice would also reserve the key that it only reads, and make all other readers lose.

**Tests.** `StagedRowsTest.checksThatKeepComingShutNoWriterOut`, `norDoRoundsThatKeepReplacingItsKey`, and `TurnQueueTest.aWriterThatHasBeenPassedHasALeaseToWriteBeforeTheNextTurn`.

**Cost.** A field in the command and one in the key's row. A writer that is held up takes one more log entry. Readers under locks that meet its reservation run again, as they would have after its write.
