# A delete was dropped

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** A function found an object missing. A client put it, and then a flag. The function saw the flag, deleted the object and succeeded, and the object stayed.

**Cause.** A key that was absent when it was looked up, and deleted at the end, had "come and gone". If all of a run's keys had, it committed nothing and checked nothing.

**Fix.** Every key that a successful run has written is checked, whether or not anything is left to write. Two leads had the same cause:

- A file that was made and then unlinked or renamed before it was saved never reached the overlay. It now does, as a delete. A function needs no grant for such a name, as before.
- A delete of what the run had never made is now committed as one. Its tombstone keeps a slow call from writing the thumbnail of a deleted photo.

**Tests.** `SerialProgramsTest.aClientsPutIsNeitherLostNorLeftWhereTheProgramDependsOnItsKey`, and its random programs.

**Cost.** A program that writes a temporary name and renames it has one more effect, and its commit checks that name. So it takes a round of two keys where it took one write.
