# An output was labelled with its maker's first look

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** A quick call tested for a photo at version 1, read version 2, and wrote the output. A slow call that had read version 1 then replaced it.

**Cause.** One number, the oldest sighting, served both to judge a write and to label its version.

**Fix.** A write is judged by the oldest version that it saw, and remembered by the newest (`InputVersions`).

**Test.** `OutputOrderTest.anOutputIsRememberedByTheNewestSourceThatItsMakerSaw`.

**Cost.** A further number for each input, only in the writes of runs that saw one change.
