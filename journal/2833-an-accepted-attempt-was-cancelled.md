# An accepted call's only attempt was cancelled

> Bug, [invocations](areas/invocations.md).

**Found by** traces of campaigns, in which attempts stopped as "cancelled" just after their acceptance, and home started others two seconds later.

**Cause.** A gateway forgot a send as soon as it had answered 202. A claim that was still on its way was then answered like that of a refused send, and its attempt stopped.

**Fix.** The gateway remembers the number of a running send for some seconds. To ignore that answer once the attempt has its number would not do, since it may never have been given it.

**Test.** `EarlyAttemptClaimServiceTest.anAttemptGetsItsNumberAfterItsClientWasAnsweredButThatOfAResendDoesNot`.

**Cost.** Up to 4,096 small entries on each node. A hedge of a call that has just ended is stopped by home, a report later.
