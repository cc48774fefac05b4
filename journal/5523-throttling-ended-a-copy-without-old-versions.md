# Throttling ended a copy without old versions

> Bug, [store](areas/store.md).

An outside test of [5506](5506-what-was-not-copied-could-not-be-undeleted.md) found it. An origin throttled its downloads for 10 s, and `copy_rest` was `done` without the versions that writes had displaced.

**Cause.** Such an object was left after two passes, whatever its failure.

**Fix.** A failure that may pass is a failure of the pass, for as long as it lasts. Only an object that the origin refuses, or that arrives damaged four times, is left.

**Shown by** `DisplacedObjectsTest`. **Cost.** An object that always gets 500 holds the copy up even after its key is written here, until it is deleted there or its delete is no longer kept.
