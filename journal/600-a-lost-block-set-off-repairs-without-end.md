# A lost block set off repairs without end, and kept its shard at two replicas

> Bug, [replication](areas/replication.md).

## How it showed

On five real nodes, one was killed, and 78 small files had a block damaged on both other holders. Six shards did not promote their newcomers until the killed node returned,
three minutes after it had been declared lost. Meanwhile the holders logged 49,361 losses, 250 a second, each after rewriting and syncing a whole file. Clients read five objects a second at most.

## Cause

- A holder reported every range that it could not serve for repair, even if a repair had asked for it. So the holders of a lost block set each other off.
- Since [entry 383](383-a-file-with-a-lost-block-is-not-mended.md), each of those repairs replaced the file, though it had gained nothing.
- A reported file held up a promotion, and a newcomer with a few such files always had one.

## Fix

- A repair's pull reports nothing. Only reads, scrubs, offers and the walk of the log start a repair.
- A repair first asks for the blocks that are damaged in a file of full length. If all are lost, the file is only synced.
- Only the newcomer's own walk, which reads every byte, holds up its promotion.
- A report of a file that has just been found lost waits for ten seconds, since a reader reports it at every retry. It is not dropped, and an offer does not wait.

## Test

`LostBlockTest` has a case for each of the four, and each was seen to fail without the fix. One also checks that the block is fetched once a holder has it again.

The first reproduction, with another seed, damaged 70 files. The killed node had been replaced in every shard 26 s later, 15 s of which is `cluster.lost_after`.
The nodes logged 747 errors in all, with a scrub every 5 s and a reader. After the node's return every object was read, and no copy was unsound.

## Cost

- Damage that only another node's repair has met stays until a read or a scrub meets it.
- Further damage in a file that has a lost block is mended up to ten seconds later.
- A file that can be mended is read once more up to its damage, and one block is pulled twice.
- A copy that is damaged after the newcomer has checked it no longer delays the promotion. The node that leaves still [offers its own](380-a-returning-voter-did-not-wait-to-be-asked.md) before it deletes it.

## What was tried against it

A second reader looked for a way to lose a last sound copy, and found none. A file that gains nothing is not written, and an offer ends a report's rest.
A node that has left still keeps each block until a voter has read its own. This was by reading alone.
