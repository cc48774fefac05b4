# A reload turned the gallery's refusal into another message

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens reloaded after a file had been refused as too large, and was told to add it again.

## Cause

The tab kept the upload, but not why it had failed.

## Fix

It keeps the reason. A long name is also shortened to fit an object's metadata, and small originals are given in KiB.

## Test

`ExampleSiteTest.droppedFilesAreShownOrExplainedThoughTheSitesNodeHasDied`.

## Cost

None.
