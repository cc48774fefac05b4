# A slow upload was sent again for ever

> Bug, [clients](areas/clients.md).

## How it showed

A tester of the promises put 60 MiB to holders that needed 15 s for it, with `store.upload_life=5s`. The file was sent to them ten times in 150 s, and the client got no answer.
With the default it takes 5 GiB at under 1.4 MiB a second.

## Cause

A file whose ticket has been retired is sent again under a new one. That had no bound, and each chunk renewed the deadline.

## Fix

After three sends the upload fails with 503, and names the setting.

## Test

`WritingTest.anUploadThatOutlivesEveryTicketIsGivenUp` fails without the bound.

## Cost

An upload that is paused for longer than `store.upload_life` three times now fails.

## What was tried against it

A second tester reran the case, and got 503 after three sends and 48 s. The test failed with the bound raised.
