# A repeated deployment broke the way back

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test's reading of the code.

**How it showed.** Deploy A and B, roll back, deploy A again, and go to B. A rollback then got 409, though A was kept.

**Cause.** A deployment that changes nothing takes the serving version's place under a new number, and B still named the old one.

**Fix.** Kept versions that name the old number get the new one.

**Test.** `RollbackTest.aVersionThatIsDeployedAgainIsStillTheStepBackFromItsSuccessor`.

**Cost.** None.
