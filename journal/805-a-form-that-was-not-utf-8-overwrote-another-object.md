# A form that was not UTF-8 overwrote another object

> Bug, [clients](areas/clients.md).

## How it showed

A page in Latin-1 uploads `müller.jpg` and then `möller.jpg` with a key of `u/${filename}`. Both got 204, and both went to one key with U+FFFD in it, so the second replaced the first.

## Cause

A form's fields and its file's name were decoded leniently, unlike a path. Metadata was garbled in the same way.

## Fix

A key, or a field that asks for something, gets 400 unless it is UTF-8. The page's own fields, and a file name that the key does not use, may still be in any encoding.

## Test

`FormUploadsTest.namesAndMetadataThatAreNotUtf8AreRefusedAndNotGarbled` failed without the fix. Both uploads now get 400.

## Cost

A page in another encoding needs `accept-charset="UTF-8"` on its form, to upload names beyond ASCII.

## What was tried against it

A second reader found [two more ways](861-escaped-file-names-became-one-key.md) in which two files' names became one key.
