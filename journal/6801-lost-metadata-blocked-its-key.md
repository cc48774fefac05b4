# Lost metadata blocked its key

> Bug, [store](areas/store.md).

**Found by** a review of the limits. A version with over 1 KiB of metadata lies in a blob file. If every holder lost that beyond parity, the key could be neither overwritten nor deleted, listings stopped at it, and the shard stayed damaged for good.

**Cause.** Every write reads the head, and no command may ask whether a row is lost, since replicas may differ in that.

| Option | Why not |
|---|---|
| A delete that reads nothing | It knows neither the version's number, which must rise, nor its chain. A bound from the shard's serial needs a guessed margin, and compounds through the floor of versions |
| Leave the key out of listings, or list it as empty | A backup would lack it in silence, and a sync would delete or empty its copy |
| Keep all metadata in a row of its own | A second read in every look-up |
| Give lost metadata up without being asked | A holder that is down may still have it |

**Fix.** A long row of a head or a history has a short summary beside it, in the table files (`VersionRows`). Listings use that if the row is lost. When a leader refuses a client's unconditional put or delete for damage, the writer asks every holder. If all have lost the row, it has the summary take its place, and sends the write again.
That version is never served without its metadata, and is not kept for `undelete`. A kept delete whose row is lost is dropped early, like one whose bytes are.

**Wrong guess.** The first fix went by one replica's word, since the client wanted the version gone. An outside test on three nodes showed that a put with versioning, or one whose condition failed, then wiped the sound row of a holder that was down.

**Tests.** `LostMetadataTest` and `LostVersionRowTest`.

**Cost.** A row of about 100 bytes for each version with long metadata, and one look-up when that is replaced, or when any version leaves a history.

**Still open.** Rows that V51 or earlier wrote have no summary. A function's commit gives nothing up, so such a key needs a client's put or delete first.
