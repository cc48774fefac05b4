# Two calls waited for each other's turns

> Bug, [invocations](areas/invocations.md).

**Found by** the simulated storm `LOCKING` with seed 163, which never ended once [the waits had changed](2651-one-deadline-for-a-call.md).

**Cause.** A call that holds one key waits at another only for a younger holder, or for one that is committing. Any row at the key passed for that commit. With a third call's leftover check there, two calls each waited for
the other and kept renewing their leases. Real leaders sweep such a row within 10 s, so there it would cost all who queue at either key up to half of their time. We did not see it on real nodes.

**Fix.** Only a row that the key did not have at the holder's last request counts. A holder that is itself waiting asks again four times a second.

**Test.** `TurnQueueTest.aRowThatAnotherHasLeftDoesNotPassForTheHoldersCommit`, and that storm.

**Cost.** None.
