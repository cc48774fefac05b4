# One flipped bit in a lone node's log cost all later writes

**Found** by asking which bytes of a lone node [the state's parity](2520-a-state-restores-its-own-pages.md) leaves bare.

**Cause.** Until a state is flushed, for up to 30 s and for as long as the node is then stopped, its last entries are only in the log. After a bad one the shard [stays down](2242-a-lone-node-went-back-in-silence.md), and a revival gives up the rest.

**Fix.** A sole voter keeps the same parity for those segments. It is extended at each turn of the upkeep, and when the replica closes. Flushing at a clean stop would have been less code, but does nothing after a kill.

The entries of the last second before a kill have none, and a power cut can take more of it, since it is not synced. A segment that cannot be read at all is waited for, since it may have entries beyond those covered.

**Test.** `SameDamageEverywhereTest.soDoesOneInAnEntryThatALoneNodeHasOnlyInItsLog`. All of `LoneReplicaTest` now runs without parity.

**Cost.** While it is written to, a sole voter reads its open segment, of up to 1 MiB, five times a second from the page cache, and writes 16 KiB. There is a new folder, `parity/`, beside the log's.
