# A revival gave up a newer copy for damage that an older one could mend (partly mended)

> Bug, [replication](areas/replication.md).

**Found** by reading, and left open in [2524](2524-a-revival-gave-up-too-much-for-damage.md). Damage beyond parity in the newest copy cost every write since the newest sound one, however old that was.

**Cause.** The plan chose one copy or the other. Preferring the damaged one had been tried, and lost objects that the older had.

**Fix.** Nearly all bytes of a state are small objects in blob files, and damage there hides no key. So the holder lists the values that it has lost, and asks the sound copy for them.
It takes one only if the machine can show that it has not changed: shared bytes are named by their hash, and an extent does not change without its key's head. The damaged copy is used if it then lacks nothing that the older has.

| Other option | Why not |
|---|---|
| Take the older value of any lost key | An append rewrites the last extent, and a deleted version frees its place, so that can serve wrong bytes |
| Weigh lost values against missing entries | Entries may be mere ticks |
| Replay the newer log on the older state | A log reaches back only minutes |

**Left.** The sound copy is still preferred if a table is damaged, since nothing then says which keys are hidden. So it is if a lost value is not an object's, if its object has changed since, or if more than 24 MiB are needed.
`RetiredCopiesTest.aCopyThatCannotBeSalvagedStillGivesItsLaterWrites` is expected to fail. Mending that takes a merge of the two states object by object, which was not built.

**Test.** `RetiredCopiesTest.aDamagedCopyGetsItsLostValuesFromASoundOneThatLacksFarMore` was expected to fail, and now also requires the damaged item and a second replica.

**Cost.** The plan reads a damaged copy once more, and the older copy's holder replays its log in a scratch folder. If a lost value is newer than the older copy, the shard has one replica until that object is replaced or deleted.
The calls `revival.salvage` and `revival.values` are new.
