# A damaged log that was mended was logged as an error

> Bug, [testing](areas/testing.md).

## How it showed

`./driftwood chaos --seed 514 --storage 9` broke BOUNDED after `flipped_logs`. The node had logged `RaftServerProxy has failed (STARTING -> EXCEPTION)` as an error, with a stack and no cause.

## Cause

Ratis logs that before it throws. The node then caught the exception, warned of the damage, and had the replica sent again, so nothing was lost and nothing was wrong with its code.

## Fix

That one line is dropped. Whoever opens the replica reports the cause, and still stops the node with an error if it is neither damage nor a full disk.

## Test

`LoggingTest.aLogThatCannotBeOpenedIsNoErrorSinceItIsMended`, which fails without the fix. `anyOtherFailureInRatisIs` has the other side. Run again, the campaign discarded three replicas and logged no error.

## Cost

None.

## What was tried against it

A second reader followed each way out of a failed opening. Damage and a full disk end in a warning with the cause, and anything else stops the node with an error.
