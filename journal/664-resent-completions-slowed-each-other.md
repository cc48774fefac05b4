# Resent completions of an upload slowed each other down (partly mended)

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients ran `aws s3 cp` of 256 MiB over uplinks of 25 Mbit/s. Every part was saved, the completion was sent five times, a minute apart, and the command failed with no object.

## Cause

A completion copies its parts before it answers, and the client waits a minute. Each resend began another copy beside the earlier ones.

## Fix

A completion waits for any other of its upload at that node, and then finds the upload ended.

**Left open, and mended for the AWS SDKs by [entry 1245](1245-long-copies-outlasted-their-clients.md):** a copy that takes longer than all of a client's tries, or resends that go to other nodes. S3 sends 200 and blanks meanwhile. Here the status says whether the write may have applied, and a header gives its version, and neither would be known by then.

## Test

`WaitingWritesTest.aCompletionThatIsSentAgainDoesNotCopyBesideTheFirst` failed without the fix. `aSlowCompletionLetsItsClientKnowThatItGoesOn` is expected to fail. The tester's case was not run again.

## Cost

None.

## What was tried against it

Another tester ran the first case again: the upload succeeded after 126 s, with two sends. Without a majority, sends of one completion got their errors one after another. [Entry 1070](1070-resent-completions-got-their-errors-in-turn.md) mended that.
