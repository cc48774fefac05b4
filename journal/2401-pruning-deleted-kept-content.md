# `backup --keep` deleted content of the backup that it kept

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**How it showed.** Eight `--part` runs began together, and `backup --keep 7` followed. All exited with 0, and 24 of 200 files were gone. With one machine's clock 30 s fast it was 66.

**Cause.** Parts that began together chose the same folder, whose lists were then not in order. Pruning looked each version up in the kept backups with a cursor that only goes forward,
and took "already passed" for "not kept".

**Fix.** A cursor refuses a question that it has passed, and pruning starts its cursors again there. Parts also get different folders, which alone would not have covered two whole runs that begin together.

**Test.** `BackupsTest`. **Cost.** None.
