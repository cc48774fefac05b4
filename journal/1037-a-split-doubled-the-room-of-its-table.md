# A split doubled the room that its table took

> Bug, [load](areas/load.md).

## How it showed

A tester of the store added a fourth node to three whose disks were 60% full of small objects. Writes got 507 for about twelve minutes.

## Cause

Both halves share the table's files. Each dropped the other's names, but kept their bytes for `store.keep_replaced`. A node near its reserve rewrites any table with deletions,
which ended the sharing and freed nothing. The first tick could also be a minute away, so halves were moved with all of the other's rows.

## Fix

A half drops the other's bytes with their names, and its leader ticks for that at once. Nobody reads them there: a replica now finds no key outside its range, and the reader asks the shard that has it.

## Test

Two in `SplitShardTest`. No test of the suite covers the early tick. The tester's script then saw no 507, and the old nodes had 420 MiB free after half a minute. One had 131 MiB for a moment, with a reserve of 150.

## Cost

A tick applies differently, so this release cannot share a group with an earlier one. Each look-up hashes its name once more.
Between the rewriting of its two halves, a table still takes up to one and a half times its room, and nothing asks before a split whether the disk has that.

## What was tried against it

A tester split shards of real nodes nine times under load, with pauses and kills. The objects were inline, shared, files and appended to. Eight slow downloads, half of them of replaced versions, spanned the first splits and came out whole.
Once the replaced versions had expired, about 3,900 keys and 834 appended lines were as they should be. Full disks were not tried.

A later fixer looked at refusing a split without room, by reading only. A cluster whose disks stay too full for it would then never be settled, since a split is always due, and operators wait for that. Nothing was changed.
