# Ratis never answered an entry that it applied as the lead ended

> Bug, [replication](areas/replication.md).

**Found by** a run of CI. In `RenditionsUnderFaultsTest` a leader woke from a pause, and logged `available = -1 < 0`. Five seconds later it led that shard again, and a delete there got 504 though every node was up.

**Cause.** A leader that steps down closes its permits, and then fails the requests that are left. An entry that is applied between the two takes its request off that list, and giving back its permit throws.
So nobody answers it. That the replica's later proposals then waited behind it is from reading. The race is in Ratis 3.3.0, and was seen once.

**Fix.** When a lead ends, every proposal that has been applied is answered with its results. Replacing Ratis's permits was the other option, but each term makes new ones, of a class that is not public. Ratis still logs its error.

**Test.** `EndingLeadsTest` closes the permits while the applier is held, and so meets the same exception.
