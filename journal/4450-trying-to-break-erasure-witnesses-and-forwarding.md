# Trying to break erasure, resting witnesses and forwarding

> Decision, [testing](areas/testing.md). Do three late changes keep their promises? No wrong result, loss or leak was found, so the code stays as it is.

Somebody who wrote none of them read them, and then used three storage nodes and a compute node on three shared cores, at 4fd47ade0.
`store.keep_replaced` was 4 s. Each row is one run. Objects had marks in their bytes, and every file of every node was searched for those.

## [Erasure](4320-erasing-a-prefix.md)

| Tried | Seen |
|---|---|
| Objects of 100 bytes to 5 MiB, with and without versioning: overwritten, deleted, hot, in parts, open and aborted uploads, replaced parts, tags and metadata | No mark in any file at `done` |
| Copies into and out of the prefix, a neighbour's open upload, and one that was sent for 32 s across erasures | All read back whole |
| 13 malformed or unconfirmed prefixes, and half of a surrogate pair | 400 |
| `*`, a space, `é` and an emoji, also from the command line under `LC_ALL=C` | Only that text went. `é` in two code points stayed |
| Keys without `--erase`, without `--write`, or with a narrower prefix | 403 |
| `undelete`, and an origin (Moto) with `copy_rest`, with and without versioning | Nothing came back |
| 52 erasures beside writers, with 4 splits, a pause, two single kills and a kill of all storage nodes | All 1,077 saved objects read back, none of 624 erased did, and no append was lost or doubled. No mark at `done` |
| Two erasures of the same 5,000 keys, with one node away, a split, and a second node killed in the middle. One key with 700 versions | Marks only on the absent node, while the state was `nodes_away`. None after its return |
| Ten renditions, with the default `renditions.keep` | Their files went, and two neighbours' stayed |
| The run with splits and kills again, at b896e612f, where an idle leader cuts its log further | 43 erasures: all 955 saved objects read back, and none of 516 erased did. No mark at `done` |

Two things fall short of what a reader may expect.

- **A receipt's counts can be too low.** With the kill in the middle, the two receipts added up to 3,471 objects, and all 5,000 were gone. `PrefixEraser` leaves out the steps whose answers were lost, and the manual does not say so.
- **A deleted bucket gets 404.** To erase what it left, create it again. That worked.

The first search for renditions proved nothing, since `renditions.keep` was 20 s and they would have gone anyway. `ErasedFilesTest` also sets it low.

## Witnesses

Resting changes only who is sent a round. `WitnessRounds.extendLease` still confirms one only when a write quorum has recorded it or a later one, so the argument in `WitnessProtocol` stands.
A follower skips its round only if its whole acknowledgement is committed (`VoteGuard.awaitMayAcknowledge`), so the size of an append plays no part. The large appends have since been dropped for another reason.

One node was paused while the other two confirmed 20 writes. Both were killed, and one came back with a disk from before an erasure. It retired, and no read was answered within 3 s until the third node returned. Then all 1,527 objects read back, and no file had a mark.
No disk was slowed and no machine rebooted, so that run does not show a resting witness at work. That part rests on reading.

## Forwarding

A compute node passes calls on while it warms up, so it was restarted three times under six callers, twice with a peer paused for 4 s. The callers' key reached one prefix.
Of 1,164 sends, at least 62 were passed on. All 695 accepted appends took effect once, and 462 sends that reached outside the prefix wrote nothing.
None was refused or `unknown`, so only reading says that a refusal never follows a send which may have run. Whether any call was resent to a second peer was not recorded.
