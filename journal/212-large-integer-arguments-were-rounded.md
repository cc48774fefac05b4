# Large integer arguments were rounded

> Bug, [continuations](areas/continuations.md).

## How it showed

`dw_arg_integer` gave 1234567890123456768 for 1234567890123456789.

## Cause

The SDK read every JSON number as a `double`.

## Fix

It also reads the digits as an integer of 64 bits, and `dw_arg_integer` uses that. A number with an exponent is taken only below 2^53.

## Test

`SdkTest.anIntegerArgumentIsExact` and `aNumberThatWouldHaveToBeRoundedOrIsOutOfRangeIsNoIntegerArgument` fail without the fix.
The first reproduction now prints the exact number.

## Cost

The fix is in the SDK's header, so a function has it only once it is built again.

## What was tried against it

A second reader went through the limits of 64 bits, fractions and exponents, and found nothing.
