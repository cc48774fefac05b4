# The SDK overtook open files

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of commits.

**How it showed.** A function opened a file with `O_TRUNC`, wrote `new;`, called `dw_append` on the same key and closed the file. It was told the size 9, succeeded,
and left `new;`. A `dw_put` was lost in the same way, and `dw_open`, `dw_stat` and `dw_list` missed what the file held.

**Cause.** A run's writes were in two places: drafts in `Inode`, and the `Overlay`. The SDK flushed only the file that had been closed last.

**Fix.** Every call of the SDK first saves the open files that it could see or overtake (`WriteBehind.beforeSdkCall`). That includes reading an object that is already open.

| Option | Outcome |
|---|---|
| Make each `write` an effect | One record, but a program that writes line by line would reach `effect_limit` |
| Save all files before a fork | A blind output would become a checked one, and hold its key's turn through the fork |
| **A task saves what it needs to its own branch of the overlay** | Chosen. Only its reads go back to the parent. A task takes no turn, since its parent may have it |

A file is saved whole. So a program that wrote an index while it paged through a listing would have paid for the file again at each page, and reached `write_limit`. After
such a save, a write at the file's end is therefore an append.

**Tests.** `SerialProgramsTest` runs seeded programs of file calls, SDK calls, listings and forks against `SerialModel`, alone and with a client's puts and deletes in between.
Before this fix and the next two, 22 of its 24 cases failed. Afterwards 30,000 programs showed no difference. `LocalRunner` now branches the overlay for a task, as a node does.

**Cost.** One more effect when the SDK meets an unsaved file, whose key is then checked at the commit. Replacing a file through the SDK while editing it no longer fails as `conflict`.
Continuations have one more field.
