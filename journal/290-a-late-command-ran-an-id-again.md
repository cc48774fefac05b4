# A command that arrived after its id's record had expired ran the call again

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 97](97-a-send-outlives-its-record.md) admitted it. A gateway's command lies in a socket, the client resends through another gateway, that run is
forgotten, and the first command lands. With the first gateway's clock a minute ahead, the function wrote twice. Writing that test showed a
second schedule, with right clocks: a resend that is made while the record is still kept, and lands after it has gone.

## Cause

A send's stamp was its gateway's time, and home denied only stamps up to the highest that it had forgotten. So the order of two sends was
decided by two clocks, and a later send of a forgotten id was always let in.

## Fix

The stamp is now a period of home's own log, which the gateway had from an earlier verdict. Once home has dropped a record that was still owed
in that period, it denies every new id with that stamp. A send that is under 10 s old is then proposed again with the stamp of the denial, as before.
The stamp names its series, so one from another shard, or from before a split or a revival, counts as oldest. No clock orders sends any more.

A request that lies between the *client* and a gateway for longer than records are kept is still a new invocation. Nothing tells it from one.

## Test

`SendTest`: `aCommandThatLiesInASocketDoesNotRunAfterItsResendHasRunAndBeenForgotten` and `aResendThatLiesInASocketUntilTheRecordHasExpiredDoesNotRun`.
Both wrote twice without the fix, and now write once.

## Cost

`Accept` and `Verdict` carry a stamp, and requests no longer do. Until a home first forgets a record, nothing changes. After that, a gateway that has not called
it for one to two periods pays one more log entry. That is 10 to 20 minutes by default, and 1 to 2 s when records are kept for 10 s.

## What was tried against it

A resend that is held up for only a few seconds, at the end of a short retention, still ran twice: see [journal 475](475-a-resend-at-the-end-of-a-short-retention-ran-again.md).
By reading, stamps hold across splits, repeated proposals and replies that arrive out of order.
