# A damaged leader sent its state in vain, again and again

> Bug, [replication](areas/replication.md).

**Found** as a lead from the work on [states that serve despite damage](2521-a-command-that-met-damage-stopped-its-shard.md).

**Cause.** A file that fails its check during a transfer condemns its state, which ends the transfers. A state that is open despite its damage is not condemned again.
So every quarter of a second it made a checkpoint, and checked, hashed and offered each file up to the bad one.

**Fix.** Such a leader asks whether the peer holds the entry, which is also that peer's heartbeat, and goes no further. Transfers begin again once the mender has made the state sound.

**Test.** `BeyondParityTest.aLeaderThatKnowsOfItsDamageBeginsNoTransfer`. **Cost.** None.
