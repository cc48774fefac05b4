# A call that waited was answered after more than 30 s

> Bug, [load](areas/load.md).

## How it showed

On two slow disks, three calls that waited for their outcomes got their 202 after 38 s.

## Cause

The 30 s began at the acceptance, which had taken seconds. And a question to the home could last for 6 s beyond the end of the wait.

## Fix

No wait goes on beyond 30 s from the request's arrival, and a question to the home ends half a second after the wait.

## Test

`SendTest.aSlowAcceptanceCountsAgainstTheLongestWaitButNotAgainstAShortOne` has the first rule, and fails without it. In a later run such a call was answered after 30.0 s, although it had been accepted only after seconds. The second has no test of its own.

## Cost

A call that was accepted slowly can get 202 where it would have got its outcome a moment later.
