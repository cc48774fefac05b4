# A rendition's URL got 403 if its key had a dot segment

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients fetched renditions of keys such as `a/../b.png`.

## Cause

Browsers and curl resolve `.` and `..` before they send a URL, which then no longer fits its signature.

## Fix

All three signers write the slashes of such a source as `%2F`. The choice of a bucket's CORS rules now takes that for a slash too, as the rest of the gateway did.

## Test

`ClientLibrariesTest.aUrlSurvivesTheResolvingOfDotSegments` failed without the fix.

## Cost

Those keys get other URLs. The old ones work where they did.

## What was tried against it

A tester fetched renditions of seven keys with curl, among them `pub/../sec/x.png` beside a bucket `sec`. Each gave its own object, with its own bucket's CORS rules. Every URL whose path had been spelt otherwise or extended got 403.
