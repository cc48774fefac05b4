# A missing list of revocations was made anew, and empty

> Bug, [clients](areas/clients.md).

## How it showed

A tester found it by reading.

## Cause

`driftwood certs` made `revoked.pem` whenever there was none. Copying that to the nodes would let every revoked certificate in again.

## Fix

It is made only by an authority that has issued nothing yet. Otherwise the command fails, and says to copy the list from a node.

## Test

`TlsTest.aListThatIsMissingIsNotReplacedByOneThatForgivesAll`.

## Cost

If no copy of the list is left anywhere, the cluster needs a new authority.

## What was tried against it

A tester saw the command refuse a folder that had lost only its list. One that had lost its serials too was [1101](1101-an-authority-without-its-serials-made-an-empty-list.md).
