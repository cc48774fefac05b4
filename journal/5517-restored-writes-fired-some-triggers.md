# Restored writes fired some triggers

> Bug, [store](areas/store.md).

An outside test of the operator's tools found it. `restore --prefix`, and copies without `--fire-triggers`, ran every trigger that had been made with `--existing`.

**Cause.** A shard adds such a trigger to each write by itself, and did not ask whether the write is to be silent.

**Fix.** It asks. Commands of V51 keep their effect.

**Shown by** `PartialRestoreTest`. **Cost.** Nothing.
