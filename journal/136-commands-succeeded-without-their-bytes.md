# `put` saved nothing of some files, and output that was lost counted as success

> Bug, [clients](areas/clients.md).

## How it showed

`put` of a file under `/proc` saved an empty object. A command whose standard output was full exited with 0.

## Cause

`put` trusted a size of 0. Only `get` looked at whether its output had been written.

## Fix

A file of size 0 is read to its end. Every command's output is checked once, as it exits.

## Test

`FaithfulCommandsTest`, whose two cases for this were seen to fail without the fix.

## Cost

A command whose reader has gone exits with 1.

## What was tried against it

A second reader read the change, and found nothing.
