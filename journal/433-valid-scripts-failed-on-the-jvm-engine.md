# Valid scripts failed with `cpu_limit` on the JVM engine

> Bug, [continuations](areas/continuations.md).

**This is only partly fixed.**

## How it showed

In [a campaign](128-an-independent-check-of-the-new-work.md) with the probe in JavaScript and `--engine jvm`. A checksum of a megabyte takes 0.1 s natively, and 0.35 s on the JVM engine once that is warm.
Four such calls at once in a new JVM each used up their 10 s, and so did the next four.

## Cause

`jvm.options` let a loop turn 20 million times before C2 compiled it in place, [to save compiling](10-tightening-endives-bytecode.md). A script's whole run is one loop of its interpreter, so it stayed
in the slow code that profiles itself, which is slower still when threads share it.

## Fix

The threshold is one million. The same four calls then took 3.9 to 6.0 s, and the next four 0.4 to 0.6 s. HotSpot's own threshold of 40,000 did no better.

**The rest has no fix.** The limit is on time, and the engines differ in speed. A script that needs 9 s natively needs about 30 s on a warm JVM engine, but an invocation must end within 22 s, so allowing
that engine more time only changes the error. Counting instructions would make the verdict the same, but it must either fail calls that succeed natively today, or promise more than the JVM engine can do in time.
Not charging for warming up would help calls with a low limit, but an endless loop on a new node could then end as `timed_out`. These were worked out on paper.

## Test

`ColdCodeTest.aLoopIsHandedToTheOptimisingCompilerLongBeforeItHasUsedItsCpuTime` only checks the option, which the old value does not pass, since a test of the time itself would depend on the machine.
`aScriptThatFitsItsLimitNativelyFitsItOnTheJvmEngine` is expected to fail. Its limit is what the native run has just taken, so it does not depend on the machine's speed. The cold JVM engine took twenty times that.

The campaign was run once with each threshold, with its seed 9113 but smaller: three nodes on four cores, eight clients a second, one minute. The old one broke RIGHT_RESULT with a `cpu_limit`, and the new one kept it.
Both broke FINISHED and PROGRESS, with calls that were `timed_out`: 72% and 82% of the accepted ones succeeded. The old one also broke ANSWER.

## Cost

C2 compiles a codec's loops more often while the JVM engine warms up, and may do so for the node's own long loops. That was not measured again.

## What was tried against it

A second reader ran scripts and thumbnails for 40 s on a node of 512 MiB with the JVM engine, once with each threshold, on a busy machine. The new one took 7.9 s of CPU time to start and the old 7.2 s.
Their peaks were 476 and 479 MiB resident, and 181 and 129 calls succeeded.
