# Two more ways for file names in forms to become one key

> Bug, [testing](areas/testing.md).

## How it showed

With a key of `${filename}`, the files `=?utf-8?Q?m=FCller.jpg?=` and `=?utf-8?Q?m=F6ller.jpg?=` got one key, with U+FFFD in it. A file whose `filename*` came before its plain fallback,
such as `_.jpg`, got the fallback's key, which other files share. And a valid name with `; filename*=ü` inside its quotes was refused.

## Cause

[The earlier fix](861-escaped-file-names-became-one-key.md) knew one of the parser's two lenient decodings. The parser keeps whichever of the two parameters comes last, and the search for `filename*` did not skip quoted strings.

## Fix

`filename*` is looked for outside quotes, and wins wherever it stands, as RFC 6266 asks. An encoded word that does not decode exactly is refused if the key uses it.

## Test

Three new cases in `FormUploadsTest` failed without the fix. This was found by reading, and shown with the parser and those tests only.

## Cost

A file's name cannot have both `=?` and U+FFFD in it.
