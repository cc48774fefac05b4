# A listing cut keys at a NUL, and so named other objects

> Bug, [continuations](areas/continuations.md).

## How it showed

`dw_list` and `driftwood.list` gave the key `n/a%00x` as `n/a`.

## Cause

A listed key is a C string, and the store allows a NUL in a key.

## Fix

The host spells that NUL as the bytes `C0 80`, which no UTF-8 contains, and takes that spelling in every name. So a C function can open what it
lists, and list on from there. A script gets the true name. Its other calls refuse such a name with a `TypeError`, as they did before.
`readdir` leaves the key out, like the others that no path can name.

## Test

`SdkTest.aListedKeyWithANulNamesItsOwnObject` and `JavaScriptTest.aListingGivesTheWholeOfANameWithANulAlsoAtTheEndOfAPage` fail without the
fix. The first reproduction now lists the whole key.

## Cost

A listing is `rejected` if a long key has so many NULs that its spelling passes 1,100 bytes.

## What was tried against it

A second reader read the spelling in both directions, and found nothing.
