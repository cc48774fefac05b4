# A silent home failed invocations that had written

> Bug, [invocations](areas/invocations.md).

## How it showed

`REPEATED_OUTAGES` had been eased, so that a dead home's holders were always suspected. With them heard, 417 of 1,000 schedules failed an invocation that had written.

## Cause

A home that is silent while its holders are heard may have its majority, so the silence counted against the invocation. It did so even when the 30 s had long
passed, and a failure could no longer be on time.

## Fix

A silence that outlasts the promised 30 s now counts as an outage, for an invocation that has written. That leaves 109 of 1,000.

**The rest is open.** Let the home commit again 25 s after an acceptance. In one history it had no majority until then, and the invocation is owed its
finish. In the other it had one with slow disks, and an outcome is due within 5 s. Its replicas see the same in both, and cannot know whether the function would end in
time. A failure is allowed by the first promise in both, and more time in only one. So the 30 s win.

We traced all 109 again. In 105 the time had run out by the home's return, or within a second of it, and closing began at once. The other four had about 2 s left, and had
had more than one attempt. Any delay there comes out of the 8 s that are kept for elections at the home and at the written shard, so it makes the outcome late in a history that has those.

A related case, of outages that each kill an attempt, is in [journal 479](479-five-power-cuts-failed-an-invocation.md).

## Test

In `SimulationTest`, `whatHasWrittenIsFinishedAfterSilencesOfItsHomeThatOutlastThePromisedTime` fails at its first seed without the fix. The strict form is
`whatHasWrittenIsFinishedAfterAnySilencesOfItsHome`, and the related case is `whatHasWrittenIsFinishedHoweverManyOutagesKillItsAttempts`. Both are expected to fail.
`shortOutagesOfAHomeDoNotAddUp` puts back the outages from 4 s, which had been eased too, and pass.

## Cost

An outcome that is late already can come up to 19 s after the home's return.

## What was tried against it

The strict form was run on 1,000 seeds, whose other checks found no write twice and no second outcome.
