# Escaped file names in forms became one key

> Bug, [clients](areas/clients.md).

## How it showed

With a key of `${filename}`, a file that was named by `filename*=UTF-8''m%FCller.jpg` got U+FFFD in its key, as any other such byte would. A file named `5" disk.jpg`, from a
library that writes the quote as `\"`, got the key `" disk.jpg`, which `3" disk.jpg` would then replace. Metadata in a form lost an ideographic space at either end.

## Cause

The parser decodes `filename*` leniently, after [the check of the form's bytes](805-a-form-that-was-not-utf-8-overwrote-another-object.md). It keeps the backslash before a quote, which was then
taken for the end of a folder. Values were stripped of all Unicode blanks before they became headers, also those from a URL's query.

## Fix

A `filename*` that does not decode exactly is refused if the key uses it. `\"` is a quote. `Request.asHeaderValue` strips only what a header would lose.

## Test

Three tests in `FormUploadsTest` failed without the fix. This was found by reading, and shown in those tests only.

## Cost

A `filename*` could not have U+FFFD in it, until [entry 652](652-a-name-with-the-replacement-character-was-refused.md). As in S3, what comes before any other backslash counts as a folder, and is dropped.

## What was tried against it

A second reader gave the parser ten odd headers, and found [two more ways to merge keys, and a valid name that was refused](997-two-more-ways-for-file-names-to-become-one-key.md).
