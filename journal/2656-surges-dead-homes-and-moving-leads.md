# Surges, dead homes and moving leads (open)

> Bug, [load](areas/load.md).

**Found by** a review of the known bugs. None of these is mended.

**A surge makes ordinary calls late.** That [was measured](1762-a-surge-on-four-cores.md) with three nodes on four cores. We read the admission's code, and did not repeat the measurement.
A small flow beside a flood bears three times the usual wait for a thread. Beyond that its share falls too, so at 80 ms a flow that asks for a fifth of the cores is held back, while the flood still gets its trickle.
`AdmissionControllerTest.norDoesTheLagOfOneThatFillsCrowdedCores` shows that, and is expected to fail. That this is what the measurement met is a guess.
Exempting small flows would pass the test. But cold nodes have just such lags, and would then accept what they cannot finish, so it needs campaigns that have not been run.

**A dead home blocks keys.** Its round may have been decided, and its success seen through another key. So no shard may drop the row or apply it. Deciding elsewhere only moves the dependence to another shard.
`OutageSimulationTest.aHomeThatIsDownBlocksNoKeyOfAHealthyShard` is expected to fail.

**A moving lead.** We found nothing to add to [the argument](511-calls-wait-while-a-lead-moves.md) that the gap cannot be closed.

**Triggers on slow disks** now go on until a command takes 5 s, or 4.4 s if they write several keys. `TriggersOnSlowDisksTest` has both sides, at a node's admission only.

## [Eased tests](2490-eased-tests-read-again.md)

- `SlowDisksTest` skips nothing. Its followers refuse the question with which a deliberate move of the lead begins.
- `CommitsInFlight` excuses nothing by a call that had its majorities for the 30 s after its acceptance.
- `TurnsTest.waitersThatAreCancelledOrDieLeaveNoReservation` is back.
- Each kind of storm has 4,000 seeds again, for about 900 s of CPU in all. The other simulations keep their smaller counts.
- `LongOutage`'s 99% for each seed with shared keys is still an expected failure.
