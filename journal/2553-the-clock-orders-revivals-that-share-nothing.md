# A revival from a banned disk gave lower versions (partly mended)

> Bug, [replication](areas/replication.md).

**Found by** an outside check of [1547](1547-epochs-without-a-clock.md), which had taken the clock out. A revival that knew nothing of an earlier one was the lower whenever its lane was, and the same beyond eight lanes.

**Cause.** Nothing on a banned disk depends on the first revival. Only the time does.

**Fix.** An epoch is the clock's tick again, with the lane in its lowest three bits. If that is not a whole step of 100,000 above every known epoch, whole steps are added.
So no clock, however wrong, brings a revival near the versions of one that it knows, and two that follow the same one are in the clock's order.

| Other option | Why not |
|---|---|
| The higher of the clock's tick and the lane's epoch | For 18 days after one revival the lane decides, and the bug is back |
| The tick alone whenever it is past the known epoch, as in [700](700-two-revivals-shared-an-era.md) | After a clock that was ahead, it can land among versions that were used |
| No lanes | Two revivals in one tick would share all versions. With lanes, those within 16 s may be out of order |

**Left.** The second can still be the lower if its clock is not 16 s past the first's. So it can for 55 hours for each step that the first took and it does not, as when the lost nodes were revived twice.
Its disk and its clock are then just as if the first had never happened.

**Tests.** `RecoveryEpochTest.aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEpochWhateverItsLane` was expected to fail, and now passes with a clock. The case with a clock that is behind is expected to fail.

**Cost.** Versions jump to about 5×10¹⁴, as in 0.2.0. No format changes.
