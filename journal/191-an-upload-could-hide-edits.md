# A crafted upload could hide a function's edits to a view

> Bug, [continuations](areas/continuations.md).

## How it showed

A function mapped an upload, replaced every `<` in place, moved, and saved the text. For a crafted upload it saved `<script>`, and succeeded.

## Cause

A page of a view counted as unchanged if its CRC-32 and its CRC-32C were. Both are linear, and the upload decides which bytes are
edited, so its author can make the edits cancel. The page was left behind, and the original was fetched again.

## Fix

The fingerprint is SHA-256 (`Views`). The fingerprints are now charged to the function's budget as well.

## Test

`ViewsTest.anUploadCannotHideTheEditsThatAFunctionMakesToIt` places its `<` by the product of the two generators. Without the fix
the function prints `unsafe`.

The first reproduction now saves the sanitised text.

## Cost

A view is hashed when it is mapped or fetched again, and when its run is captured, and SHA-256 is several times slower than two CRCs.
This was not measured. The fingerprints take 32 bytes a page in place of 8. `dw_read` is not affected, and no shipped function maps.

## What was tried against it

A second reader checked which pages are compared, and that replaced views lose their fingerprints, and found nothing.
