# A change in doubt was called refused

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core, by reading. It was not shown on real nodes.

**How it showed.** A rollback commits, its reply is lost, and a deployment follows at once. The rollback's transaction is run again, finds the later change, and answers 409. That means that it never took effect, but it did for a moment.
A deployment and a put of a trigger had the same flaw.

**Cause.** The catalog remembered a commit in doubt only for its own failures, and not for the refusals of a transaction.

**Fix.** A caller says which results are refusals, and the catalog turns those into 504 once a commit has been in doubt.

**Test.** `TriggerCatalogTest.aPutThatIsOvertakenWhileItsCommitIsInDoubtIsNotSaidToBeRefused`. `ChangesInDoubtTest` does the same for a deployment and a rollback. **Cost.** None.
