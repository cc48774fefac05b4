# A reply can escape the budget for clients

## How it showed

It was found by reading, and then shown in a test of `Client` alone.

## Cause

To give back a part, `Client.release` closes all its leases and takes a smaller one. If that fails, what it still holds is not charged.

## Fix

None was tried. A lease would have to be able to shrink, which changes the `Budget` that every module uses.

## Test

`ClientMemoryTest.whatAConnectionStillHoldsStaysChargedWhenItReleasesTheRest` is expected to fail. It does not race: the second lease is refused because the strangers' part is full.

## Cost

None.
