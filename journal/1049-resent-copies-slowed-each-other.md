# Resent copies slowed each other down (partly mended)

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients suspected it, from [the same in completions](664-resent-completions-slowed-each-other.md).

## Cause

A copy answers only when it is saved, and clients wait a minute. Each resend began another copy beside the earlier ones.

## Fix

A send with the same `amz-sdk-invocation-id`, target and source version as one that is under way at that node gets its result. Without that header, two sends may be two calls, and each must make a version.

**Left open, and mended for the AWS SDKs by [entry 1245](1245-long-copies-outlasted-their-clients.md):** the silence itself, for the reason given there. So a copy can outlast all of a client's tries, and resends without the header or to other nodes still copy again.

## Test

`WaitingWritesTest.aCopyThatIsSentAgainGetsTheResultOfTheFirst` failed without the fix. `aSlowCopyLetsItsClientKnowThatItGoesOn` is expected to fail.

## Cost

None.

## What was tried against it

A tester read the change for a stale or wrong result, and found none. Without a majority, sends of one copy got their errors one after another, which [entry 1110](1110-resent-copies-got-their-errors-in-turn.md) mends.
