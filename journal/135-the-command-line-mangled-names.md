# Without a UTF-8 locale the command line mangled names

> Bug, [clients](areas/clients.md).

## How it showed

Under cron, `put` of two Japanese names saved both under one key, and exited with 0.

## Cause

Java decodes its arguments by the locale, and puts U+FFFD in place of what it cannot decode.

## Fix

Both launchers set `LC_ALL=C.UTF-8` if the locale is ASCII or is missing. The command refuses an argument that still holds U+FFFD.

## Test

`FaithfulCommandsTest`, whose two cases for this were seen to fail without the fix.

## Cost

A name that really holds U+FFFD needs another client.

## What was tried against it

A second reader read both launchers for a missing locale and a missing `locale` command, and found nothing.
