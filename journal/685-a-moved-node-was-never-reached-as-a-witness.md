# A node at a new address was never reached as a witness

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools changed `peer.address` of one node and restarted it, as the operator's page says. In a cluster of two, or of three with another node down, every request got 503 from then on.

## Cause

Calls to a member follow the address that it gave when it last dialled. Witnesses are called by address, and that came from the map. So the other node had no round confirmed and could not vote,
the map's group had no majority, and the map could never learn the new address.

## Fix

Once a call to an address has failed, and the member that is listed there has dialled from another, such calls go to that member. The listed address comes first, so a second copy of a node takes no rounds from one that still answers.

## Test

`NewAddressTest`, which timed out without the fix. The tester's two cases pass.

## Cost

None while addresses answer. A call to a silent one looks through the nodes that have dialled lately.

## What was tried against it

On three real nodes, a tester moved all to new addresses, swapped two, and moved one to the address of a dead one. Each served. They did not if [another node had taken the old address](1061-a-moved-node-whose-address-was-taken.md).
