# A call that is held up for long can be accepted without its code

## How it showed

[Journal 72](72-code-is-collected-by-asking-the-homes.md) admitted it. In a test, the command that accepts a call is held up while its function is deleted and the
collector waits out its 30 s. The code goes, and the call is then accepted.

## Cause

Only the gateway's clock keeps a late call out, and it is read before the command is sent. Home does not know what has been collected.

## Fix

This is open, and no fix was tried yet. The collector's question would have to be a fence in each home's log.

## Test

`CodeCollectorTest.aCallWhoseAcceptanceIsHeldUpIsRefusedOrKeepsItsCode` is expected to fail.

## Cost

None, since nothing changed.
