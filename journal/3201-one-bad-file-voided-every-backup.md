# One bad file voided every backup

> Bug, [store](areas/store.md).

**Found** by an outside check. One bit flipped in one file of content. Later backups reused it, since its size was right, and `restore` then gave 0 of 100 objects.

**Causes.** Backups never read old files, and a restore was all or nothing.

| Question | Options | Chosen, and why |
|---|---|---|
| What a backup reads again | Everything, a rotating share, or the store's ETags | The first 1 GiB and a rotating eighth. Everything makes each run cost the whole place, so that is `--verify`. A share alone leaves a small place bad for a week. An ETag says what was uploaded, and not what is stored |
| A bad list or manifest | Take the last backup's, read its undamaged lines, or keep it twice | Twice. The last backup's brings back deleted objects and revoked keys, and a line has no checksum of its own. A list stands for up to 20,000 versions |
| Both manifests are bad | Refuse, or restore from the lists | The objects are restored, with no settings |
| The newest backup did not finish | Refuse, or take the one before | The one before, with exit status 1. A cluster that dies during a backup leaves just this |
| Does a restore with losses end | Yes, or stay open for another run | It ends, or a later run would bring back revoked keys. `--prefix` adds objects afterwards |

A store that stays down ends the run, and is not taken for damage. A restore also says now what no backup holds.

**Tests.** `BackupRunTest` damages each file in turn in four ways. `PartialRestoreTest` restores into real nodes.

**Cost.** A run reads an eighth of the place, and lists take twice the room. Neither was timed.
