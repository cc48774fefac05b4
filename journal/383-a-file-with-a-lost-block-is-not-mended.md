# A file that has lost a block for good is not mended elsewhere

## How it showed

It was found by reading [entry 178](178-a-block-damaged-everywhere-blocked-repair.md), and then shown in a test: a second damaged block stays damaged, though two holders have it.

## Cause

What could be rebuilt never replaces a file of full length, whose damaged bytes are all that is left of the lost block.

## Fix

None was tried. The rebuilt file would have to keep those bytes, and must not replace a copy that has become whole meanwhile.

## Test

`RepairTest.aBlockThatIsLostEverywhereDoesNotKeepAnotherFromBeingMended` is expected to fail.

## Cost

None.
