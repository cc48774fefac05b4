# An object belongs to its bucket's id

> Decision, [store](areas/store.md).

## The problem

An object whose bucket's creation a revival had lost passed to the next bucket of that name. To keep it from passing to the one after, the catalog noted deletions, and had room for 128 notes in a segment
([701](701-a-deleted-object-showed-after-two-revivals.md)). Once a note was dropped, a deleted object could show under a new bucket's policy.

## Options

| Option | Verdict |
|---|---|
| Keep every note | The catalog is bounded, and in every node's memory |
| Make the lost bucket again, with its name and id | It fails if the name has been taken. And after that bucket's deletion, a second revival would make it once more |
| **Move such objects to `recovered-ID`** | Chosen. No bucket shows another's objects, so there is nothing to remember |

Keys are placed by a hash that includes the bucket's name, so the move is a copy and a conditional delete. The collector that already went through a revived shard does it, and now also runs when the map's group was revived.
Before it moves anything it reads the catalog's primary, since a mirror may lack a creation that is not lost but only unpublished.

`Orphans` was to be deleted, and stays. A V37 log entry must have its old effect, and a bucket that V37 made again must keep the objects that it took over. So a new bucket is marked exclusive, and the old rule holds for the others. The notes are gone.

## What is left

A shard that was not revived does not check versions against the catalog, which keeps the catalog off the path of every read. So a bucket that is made again before the collector has passed shows the lost one's objects in such shards until it has.
A copy has a new version and time, and a multipart object gets a plain ETag. An object whose bytes cannot be read holds up the rest of its shard's pass.
