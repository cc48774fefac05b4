# A deleted lost file was still counted

> Bug, [store](areas/store.md).

An outside test of backups found it. After its object was deleted, as `status` advises, a lost file was reported for a day.

**Cause.** The kept delete named it. Only those with lost rows were dropped early.

**Fix.** Those with lost files are too.

**Shown by** `LastFilesTest`. **Cost.** While a shard has a lost file, each tick looks through its kept deletes.
