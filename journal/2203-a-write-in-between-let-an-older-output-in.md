# A write in between let an older output in

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of commits.

**How it showed.** A slow call read version 1 of a photo, and a quick one made the thumbnail of version 2. A client then changed the thumbnail's metadata, or deleted it. The slow call's thumbnail replaced it.

**Cause.** A version remembered only its own writer's inputs, and a shard looked only at the last version.

**Fix.** `InputHistory` passes from each version or tombstone to the next, whoever writes it, and says which version was made from each input.

| What to do beyond 256 inputs | Outcome |
|---|---|
| Forget the oldest | The bug again, on a busy key |
| Suspect every write until the last version has been cleared | On a busy key the last version changes before the check returns, so almost no write would pass |
| **Remember up to which version inputs are unknown** | Chosen. A write that has checked its inputs clears all versions so far, and later ones are judged by their own |

**Tests.** `OutputOrderTest.outputsOfOtherSourcesDoNotMakeItForgetThisOne`, `aCommandOfV40StillForgetsWhatTheLastVersionWasMadeFrom`, and `OvertakenCallsTest.noWriteInBetweenLetsAnOlderOutputIn`.

**Cost.** `MadeFrom` has four more fields, and old rows are read as they are. A key that is made from ever new sources, such as `latest.jpg`, grows to about 3 KB a version. From then on
each function's write of it costs one refused entry and a look-up of its inputs, and a second run if one of those has changed.
