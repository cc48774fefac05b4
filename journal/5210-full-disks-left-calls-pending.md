# While two of a shard's disks were full, accepted calls never ended

> Bug, [store](areas/store.md).

An outside test of clients' records found it. Twelve of twelve calls had no outcome after 45 s, and failed once room was made.

A call's plan binds it to its key's shard. When that refused the write, the transaction had to be barred by a command in the same full shard.

A write that has certainly reached no log needs no bar, since only its one coordinator can send it. The call then fails as `disk_full`. An append in a line is told so by its leader before it joins a batch. And a node that has met a full shard plans nothing there until that shard has taken an empty command, so later calls are never bound to it.

A call still waits for room if the disks fill while its write is in doubt, or if its node dies in the four seconds before the first refusal is final. Only that shard's log can say whether it wrote.

The simulator's shards can now refuse commands, and `PairsOfWritesSimulationTest` shows it.
