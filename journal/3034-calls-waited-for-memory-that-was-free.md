# Calls waited for memory that was free

> Bug, [load](areas/load.md).

**Found by** a review of [entry 2805](2805-accepted-calls-kept-each-other-from-memory.md), by reading.

**Cause.** A call that had once lacked memory yielded to any older such call for the rest of its run. An older one that went on allocating kept its place, so the younger could wait for 8 s and be evicted on a nearly empty node.

**Fix.** It yields only while an older call is waiting, or while its request would leave less than half of the budget free.
To forget the lack after each grant would undo entry 2805, since a call takes its memory bit by bit.

**Test.** `GuestMemoryPoolTest.aCallThatOnceLackedMemoryYieldsOnlyWhileThatIsScarceOrAnOlderOneWaits`.

**Cost.** Younger calls may take up to half of the budget between two requests of the oldest, and be evicted for it later.
