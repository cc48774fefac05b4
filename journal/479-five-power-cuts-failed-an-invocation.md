# Five power cuts failed an invocation

> Bug, [invocations](areas/invocations.md).

## How it showed

[Journal 295](295-a-silent-home-failed-what-had-written.md) left it open. Five outages that each killed an invocation's attempt ended it as `too_many_attempts`, after it had written.

## Cause

Every attempt that vanished with its node counted, because the function may have killed that node.

## Fix

A function might kill a process, but it does not reboot a machine. So a leader whose machine has booted since the invocation was sent excuses the last attempt. The
retry records that boot, so that it excuses only one. The time of the boot is the kernel's, and a container that starts again does not change it. A gateway's clock that is ahead
by more than the outage lasted loses the excuse, and so does a leader that stayed up.

**Five kills of the process stay open, and no fix is possible.** In one history somebody sends SIGKILL each time the attempt runs. In the other the function makes the node exceed
its memory, and the kernel sends it. No node sees a difference. An outcome is due within 30 s of each return, so home must run the function or fail it. If it never fails it, the second
history keeps the shard down for ever. So it must fail it after some number of kills, and the first history can have that many.

## Test

`SimulationTest.whatHasWrittenIsFinishedHoweverManyPowerCutsKillItsAttempts` fails without the fix. `RetriesAfterAnOutageTest.aRebootExcusesOneAttemptHoweverOftenTheProcessIsKilledAfterIt` has the
bound. No test reboots a real machine. `whatHasWrittenIsFinishedHoweverManyOutagesKillItsAttempts` has the kills, and is expected to fail.

## Cost

A function that kills its nodes gets one more attempt for each reboot of a replica of its home. `Entry` and `Retry` have a new field.

## What was tried against it

A second reader found that the excuses had no bound, which is [journal 550](550-a-function-that-rebooted-machines-was-retried-for-ever.md).
