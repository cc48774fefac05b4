# A replica that lacked entries spoke as a sound peer

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown with scripted peers. It matters only if both copies of a write are gone: the shard then carried on without it, instead of waiting for an operator.

## Cause

A replica that its peers clear supports no log that is shorter than theirs. But a peer told only where its log ended, even if it knew that it had held more, or had yet to ask.
The replica also ignored what the answers said of its own entries. And where peers stand in for lost witnesses, one counted even if its replicas were not open yet, or had been emptied.

## Fix

A peer also tells the furthest entry that it is known to have held, and says nothing of its replicas until it has asked its witnesses once. The asker supports nobody who lacks that entry, or one that it is
itself remembered to have held. A peer that cannot speak for its replicas stands in for no witness.

We did not simply let a peer that lacks entries stay silent. Replicas that were cleared by a longer log lack entries too, and would keep the one that has them waiting for ever.

## Test

In `WitnessProtocolTest`: `aReplicaThatLacksAnEntryTellsARestartingPeerThatItHeldIt`, `aReplicaThatItsPeersClearSupportsNobodyWhoLacksWhatItOrTheyOnceHeld` and
`aPeerThatCannotSayHowFarItHadGotDoesNotStandInForLostWitnesses`. Each was seen to fail with its rule taken out.

## Cost

After a power cut with witnesses away, a shard can start up to 2 s later. A rebooted node whose witnesses are lost waits while a peer's replica is being mended. The recollection has new fields.
