# A multipart completion kept its text in no budget

> Bug, [clients](areas/clients.md).

## How it showed

By reading. A part's number or checksum may be padded with blanks, up to the 2 MiB of the body. That text could stay on the heap while the completion waited for the store or copied its parts.
A hundred such requests at once did not kill a healthy node, where they end quickly.

## Cause

The body's lease ends once it is parsed, and each part was then charged a fixed 600 bytes.

## Fix

The text of the parts' elements is charged to the connection as well.

## Test

`WaitingWritesTest.aCompletionIsChargedForTheTextOfItsParts` found nothing charged without the fix.

## Cost

An ordinary completion is charged about an eighth more, or a quarter with checksums.

## What was tried against it

A second reader read the change and its test, and found nothing.
