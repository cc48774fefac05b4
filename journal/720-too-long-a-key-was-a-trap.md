# Too long a key was a trap

> Bug, [media](areas/media.md).

## How it showed

An `output` of over 1,100 bytes failed a shipped function as `trap`, once it had done all its work.

## Cause

Only the form BUCKET/KEY was checked among the arguments. The host takes a longer name for a misuse of its interface.

## Fix

The SDK's check, and the host's look at an argument, also require a key of at most 1,024 bytes and a name of at most 1,100. `contact_sheet` asks the same of the names in its list.

## Test

`ShippedFunctionsOnAClusterTest.aKeyThatIsTooLongIsABadArgument`, which fails with the old code.

## Cost

A key of 1,025 bytes or a little more is now `bad_arguments` and not `rejected`.

## What was tried against it

A second reader read the checks and their test, which tries both sides of the limit, and found nothing.
