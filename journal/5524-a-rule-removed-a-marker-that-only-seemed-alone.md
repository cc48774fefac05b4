# A rule removed a marker that only seemed alone

> Bug, [store](areas/store.md).

An outside test of [5506](5506-what-was-not-copied-could-not-be-undeleted.md) found it. A rule for lone delete markers removed one above an object that had yet to be copied, which then arrived as a kept delete.

**Cause.** The enforcer saw only the key's history.

**Fix.** It spares a current marker while its key keeps a place for a version.

**Shown by** `DisplacedObjectsTest`. **Cost.** Such a marker stays until the following ends, if the origin has no such object.
