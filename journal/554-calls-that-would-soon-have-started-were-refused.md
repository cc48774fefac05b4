# Calls that would soon have started were refused

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 481](481-calls-that-were-held-back-were-accepted.md). Of 100 parallel calls of 0.25 s to a new function, on an idle cluster, 58 got 429, and the rest had ended after 4.5 s. About 16 of those refusals were for being held back.

## Cause

A call that was held back for 3 s was refused, however fast the calls before it were ending.

## Fix

`WorkerPool` counts the long calls of its function that end while a turn is held back. If twice that many reach its place in the queue, it is accepted. Cheap calls and cancelled ones do not count.

## Test

`WorkerPoolTest.thoseThatAreHeldBackAreCarriedAsFarAsTheCallsBeforeThemHaveShownThatTheyWillSoonStart`, which fails without the fix. The burst now gave 59 successes in 6.9 s, and 41 refusals.
A burst beyond a few seconds of work still gets some, as it does when the function is known.

## Cost

If the later calls of a burst cost far more than its first ones, some may be accepted that then time out.

## What was tried against it

A second reader looked for a held-back turn that is never released, and for a refused send that can still be accepted, and found neither by reading.
