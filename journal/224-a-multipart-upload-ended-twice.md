# A multipart upload could end twice

> Bug, [clients](areas/clients.md).

## How it showed

An abort got 204 while a completion was copying the parts, and the completion then replaced the object. A completion that was sent twice made two
versions, or got 412 from its own `If-None-Match`. By reading, an abort could answer "not applied" after it had ended the upload, and an upload outlived
its bucket and could be completed in the next one of that name.

## Cause

An upload's end was the removal of its manifest, which is in another shard than its object and was removed only after the write.

## Fix

An upload's id now holds a ticket of its object's shard, and that shard records the end in the command that makes it (`MultipartEnds`). A later completion
or abort gets the recorded result. Removing the manifest and the parts is only tidying, and its failure is no error. The manifest also names its bucket's id.

Claiming the manifest before the write was not built: a node that died between the two would leave an upload that nobody could safely abort.

## Test

`MultipartTest` holds a completion while an abort or a repeat overtakes it. `StagingTest` fails the removal of the parts. `ObjectApiTest` repeats a completion over HTTP, and
deletes and makes the bucket again. Each was seen to fail with its part of the fix taken out. In the first reproduction the completion after the abort now gets 404, and both sends get one version.

## Cost

Every request about an upload asks its object's shard too, and needs a lease on the catalog. Listing uploads asks once for each that it shows. A shard keeps a row for seven days for each upload that
ended. Upload ids have 64 digits, and the formats of commands and tables have changed.

## What was tried against it

A second reader traced repeats, aborts and refusals for memory through a completion, looking for an error after the write had applied, and found none.
