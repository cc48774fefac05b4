# One flipped bit in a lone node's log cost all later writes

> Bug, [replication](areas/replication.md).

**Found** by asking which bytes of a lone node [the state's parity](2520-a-state-restores-its-own-pages.md) leaves bare.

**Cause.** Until a state is flushed, for up to 30 s and for as long as the node is then stopped, its last entries are only in the log. After a bad one the shard [stays down](2242-a-lone-node-went-back-in-silence.md), and a revival gives up the rest.

**Fix.** A sole voter keeps the same parity for those segments. It is extended before each entry is answered. Flushing at a clean stop would have been less code, but does nothing after a kill.

The first form extended it five times a second. On a real node, the second round of puts, a kill and a flipped bit fell into that gap.

A power cut can take the newest parity, since it is not synced. That would be a third sync for each commit. A segment that cannot be read at all is waited for, since it may have entries beyond those covered.

**Test.** `SameDamageEverywhereTest.soDoesOneInAnEntryThatALoneNodeHasOnlyInItsLog`. All of `LoneReplicaTest` now runs without parity.

**Cost.** For each commit a sole voter reads the entry back and writes 16 KiB, both in the page cache. There is a new folder, `parity/`, beside the log's.
With this and the other fixes since c7a8a1bc, a lone node took 761 and 801 puts of 9 KB a second from eight clients, against 898 and 944 before, on a busy machine. Each took 3.0 ms of CPU, against 2.5.
