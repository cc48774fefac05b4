# Lifecycle rules ran during a restore, which could then not be resumed

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**How it showed.** A restore was stopped while it deployed functions. Old versions expired, and every later run failed with "this cluster has another photos/k00 than the backup".

**Cause.** Buckets' settings came first in the catalog's order, minutes before the end. A repeat compared each key's history with the backup's, whatever had happened since.

**Fix.** Buckets' settings come last. Before them a bucket notes that it has all its objects, and a repeat passes over such a bucket. The order alone would have left the time between two buckets.

**Test.** `BackupTest` finds no rule in a restore that failed at its presets. No test lets a rule delete something before a repeat. **Cost.** One more change of the catalog for each bucket.
