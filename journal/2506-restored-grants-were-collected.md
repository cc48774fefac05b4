# The grants of a restored function were collected after two hours

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the operator's tools. A backup lacked a function's code, so `restore` kept only its grants and limits. Deployed over two hours later, it could read and write everything.

**Cause.** `CodeCollector` took every record without code for a deletion.

**Fix.** A record that awaits its code stays until the function is deployed or deleted. Deleting it now reports success.

**Test.** `CodeCollectorTest.theGrantsOfAFunctionThatAwaitsItsCodeAreKeptUntilItIsDeleted`, which fails without the fix.

**Cost.** None.
