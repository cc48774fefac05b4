# A moved node was never reached if another had taken its address

> Bug, [replication](areas/replication.md).

## How it showed

A tester of [entry 685](685-a-moved-node-was-never-reached-as-a-witness.md) restarted three real nodes, each at the address of the next, as may happen where addresses come from a pool. All three went on waiting for their witnesses.
A majority that needed a moved node did not serve either, once a compute node listened at the address that it had left.

## Cause

A call followed a moved member only while its listed address was silent.

## Fix

A call to a witness also follows it if the node that last answered at that address is not listed there. Other calls by address still reach whoever listens, since they look for nodes that the map may lack.

## Test

`NewAddressTest.nodesThatHaveTakenEachOthersAddressesServe` was seen to fail without the fix. The three real nodes now serve.
The case with the compute node still fails. That node now joins, before the moved one is listed anew, it seems. The map then lists both at one address, and the calls go to the newcomer. Witnesses would have to be called by id.
`NewAddressTest.aMajorityThatNeedsAMovedNodeServesThoughTheMapListsANewcomerAtItsOldAddress` shows it, and is expected to fail.

## Cost

Two more look-ups in memory for each call to a witness.
One of two nodes must still dial the other before it can be followed. In a test without seeds, two that had swapped addresses while the third was down never did, and served nothing.

## What was tried against it

Another tester restarted three real nodes at one another's addresses, once. They served, and had every saved object.

The newcomer's case was fixed in [entry 1261](1261-a-witness-was-called-at-a-newcomer.md).
