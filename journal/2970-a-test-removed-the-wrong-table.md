# A test removed the wrong table

> Bug, [testing](areas/testing.md).

**Found by** `StateFolderTest.aMissingTableIsNotTakenForLostBesideOneThatTheManifestDoesNotName`, which failed in one run of the suite, and then in three of six on a busy machine.

**Cause.** It took the table with the lowest number for the older one. In the failing case that we looked at, RocksDB had rewritten the older under a new number, so the test removed the one with the latest entry.
We take that for the compaction that follows the release of a snapshot. The product was right to refuse that state.

**Fix.** The test makes its two tables without snapshots. Its assertions are the same.
