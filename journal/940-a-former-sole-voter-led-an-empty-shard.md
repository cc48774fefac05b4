# A former sole voter that was asked back led an empty shard

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and then shown in a test. A node founded a shard alone, left it after it had grown, and was asked back. It was cut off after the first entry of the log.
It then elected itself and led, without the saved writes, while the real leader was still leading.

## Cause

The first entries of that log name it as the only voter, and Ratis lets a sole voter lead without sending any message. All the checks on who may stand were made on messages.
A damaged replica was kept from this by never replaying a log. A removed one replays it whenever its leader has yet to flush its state, as in the first 30 s of a group.

## Fix

`ElectionPause` stops Ratis from holding elections while a configuration from the past leaves the replica alone. It begins before such an entry is appended, or when a replica that
has not caught up with its `Predecessor` is opened, and ends when a later configuration arrives. An empty replica that is remembered to have held more than the snapshot which it is sent counts as a discarded one.

## Test

`SoleFoundersTest.aFounderThatIsCutOffWhileItCatchesUpDoesNotLeadAlone`. Without the fix the founder that had been removed led with an empty list. The case of files that vanish without a trace has no test.

## Cost

Two more of Ratis's private methods are called.
