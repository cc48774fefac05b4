# Calls to a moved witness reached the newcomer at its old address

> Bug, [replication](areas/replication.md).

## How it showed

It was left open in [entry 1061](1061-a-moved-node-whose-address-was-taken.md), where a tester had shown it on real nodes.

## Cause

A call to a witness knew only an address. Once the map listed two members there, whoever answered was listed there, so the other was not looked for.

## Fix

The caller now names the member. If another has answered at its listed address, and it has dialled from elsewhere, it is called there. An answer still counts only for the member that gave it.

## Test

The newcomer's test in `NewAddressTest` was expected to fail, and now passes. So does the tester's case on real nodes.

## Cost

A peer that relays a round passes it to the address that the sender gives. It follows a moved witness by itself only if that address is silent.

## What was tried against it

A tester reran the newcomer's case on real nodes, and that of three nodes at one another's addresses, once each. Both served, and had every saved object.
