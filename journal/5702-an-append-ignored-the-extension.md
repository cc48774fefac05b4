# An append ignored the extension

> Bug, [store](areas/store.md).

**Found by** an outside test of the clients. An append that created `log.txt` gave it `application/octet-stream`, where a write gives `text/plain`.

**Cause.** An append's command had no type, and an append after a delete in the same call cleared it.

**Fix.** The command has the type that the name suggests, and the shard uses it only to create the object. An earlier command has none, so it keeps its effect.

**Test.** `OutsideCallsTest.anAppendGivesAnObjectThatItCreatesTheTypeOfItsExtension`.

**Cost.** Up to about 30 bytes in each append's log entry.
