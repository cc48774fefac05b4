# A read-only disk stops its node

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 171](171-a-candidate-on-a-full-disk-never-stood-again.md), whose replicas wait for such a disk. In a test, a node whose folder turned read-only stopped with status 70.

## Cause

`Register.write` took every failure for a failed sync, even a file that could not be opened for writing. Reading a register opened it for writing too, and gave it its full size. So on a full or
read-only disk a witness could not even read its record of a peer, which every message from that peer needs.

## Fix

A refusal for want of room, or by a read-only disk, leaves the value before it. The ledger's write is tried again every second, which to the protocol is a slow sync. A witness that cannot write a record does not answer.
Reading writes nothing.

## Test

`OutOfRoomTest.aNodeWhoseDiskTurnsReadOnlyWaitsForItAndLosesNothing` and `aWitnessFileThatTakesNoWritesNeitherStopsItsNodeNorKeepsItFromStarting`. Both were seen to fail on the old code.

Outside the suite, one of four real nodes had calls fail under load. For the ledger and for the witness's records: opening with `EROFS` and `EIO`, and the synced write with `ENOSPC` and `EIO`. For the boot record: opening, writing
and renaming with `ENOSPC`, each followed by a kill. Only `EIO` stopped the node. It always started again, nobody retired, and all 787 saved objects were read back. The making of a new record was not among these.

## Cost

None. Any other failure of that write still stops the node.

## What was tried against it

A second reader checked, by reading only, that a refused write advances neither the register's slot nor the ledger's counter, so that nothing unsynced is announced. Nothing was found.
