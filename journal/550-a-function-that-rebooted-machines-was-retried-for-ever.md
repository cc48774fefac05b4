# A function that rebooted its machines was retried for ever

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 479](479-five-power-cuts-failed-an-invocation.md). In a test in which every attempt is followed by a new boot, the invocation had not ended after 50 attempts.

## Cause

Every reboot excused an attempt, and an outage of the home starts the time again. But a machine can be set to reboot when it runs out of memory or its service fails, and some sandboxes boot a kernel
for each start of a container. There a function that kills its node would keep its home down for ever.

## Fix

A reboot excuses only an invocation's first 15 attempts.

## Test

`RetriesAfterAnOutageTest.aFunctionThatRebootsItsMachineIsNotRetriedForEver`, which fails without the fix. No real machine was rebooted.

## Cost

Twenty power cuts that each kill an attempt of one invocation fail it. The argument of journal 479 shows that some such number is needed.

## What was tried against it

A second reader looked for another way to be excused for ever, such as a clock that is stepped, which changes the time of boot. By reading, the same 15 attempts bound that.
