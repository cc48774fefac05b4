# A form that repeats its file's name killed a node

> Bug, [clients](areas/clients.md).

## How it showed

A visitor holds an upload form for one fixed key. He changes its `key` to `${filename}` 1,790 times over, and gives his file a name of 4 KB. The form has 24 KB and is refused, but 150 of
them at once killed a node of 1 GiB: in the first round with 32 processors, and in the second with 8.

## Cause

The file's name was filled in before the key's length or the policy was checked. That built a key of seven million characters, and its UTF-8, in no budget.

## Fix

The places are counted first, and a key that would be too long is refused with the same error as before, without being built.

## Test

`FormUploadsTest.aKeyThatRepeatsTheFilesNameIsRefusedBeforeItIsBuilt` found 13 MB allocated without the fix. With it, three rounds of the same requests all get 400, each within 0.2 s, and the node lives.

## Cost

None.

## What was tried against it

A second reader tried the count against keys at the limit, on paper. It refuses only keys that were too long anyway.
