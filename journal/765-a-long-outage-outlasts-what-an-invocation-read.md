# 765. A long outage outlasts the versions that a suspended invocation read

**This is open, and no fix has been built.**

## How it showed

A check from outside set `store.keep_replaced` to 20 s, and took down a shard that its calls write for 95 s, while their inputs were overwritten. All 24 failed as `version_gone`, with two of their four writes made.
The default of ten minutes was run only in the simulator.

## Cause

A suspension keeps the answers to look-ups, and not the bytes. The replay reads those versions again, but their shards are healthy, and have collected them meanwhile.

## Fix

None yet. Home would have to pin those versions at their shards when it suspends the invocation, and release them at its end. Its history has only digests of the names, so that needs a new format and a new command for
shards. It also would not cover an outage of the home itself, which can pin nothing then. Pinning before every first write would, at a commit for each object that is read.

## Test

`SimulationTest.whatHasWrittenIsFinishedAfterAnOutageThatOutlastsTheVersionsThatItRead` is expected to fail. It passes if versions are kept for longer than its outage.

## Cost

None.
