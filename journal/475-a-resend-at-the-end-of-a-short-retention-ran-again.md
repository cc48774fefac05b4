# A resend at the end of a short retention ran again

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 290](290-a-late-command-ran-an-id-again.md). With `invocation.keep_records=10s`, a resend reached its gateway in the record's last second, and its command
took 3 s to reach the home. The function wrote twice.

## Cause

Home denied the command as stale, as it should. But a send that is under 10 s old is proposed again with a fresh stamp, and the record was kept for only one
whole period beyond its time. That is under 10 s for any retention of less than 24 minutes.

## Fix

A record is kept for 10 s beyond its time, rounded up to whole periods.

## Test

`SendTest.aResendThatIsHeldUpForSecondsAtTheEndOfItsRecordsTimeDoesNotRun`, with delays of 3, 6 and 9 s. Each wrote twice without the fix.

## Cost

With a retention of under 24 minutes, records stay up to 9 s longer. Nothing changes with the default.

## What was tried against it

A second reader checked the periods against the 10 s in which a send is proposed, by reading only, and found nothing.
