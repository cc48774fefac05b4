# Listings hid lost updates

> Bug, [invocations](areas/invocations.md).

**Found by** two outside tests, of commits and of the core.

**How it showed.**

- A function read an index, a client replaced it, and the function listed the folder and wrote the index back. The client's put was lost.
- Two tasks of a fork listed one key, before and after a client's put. The parent wrote what it had worked out from the older listing.
- The seeded test added a third way: `readdir` showed no such file, a client put one, and the program replaced it.

**Cause.** Look-ups and listings were kept apart, and joined at a write by making up a look-up from the first page that covered the key. That made-up state counted as the
oldest, and so displaced the real one. And the first page to be joined need not be the oldest. Folders left no page at all.

**Fix.** `ReadSet` is the one record of what a run and its tasks have read, and nothing in it is made up or replaced. The state that the commit checks is the oldest real look-up. If any page
that covers the key disagrees with that, the run is repeated. A folder's page counts too, for the names that it showed.

Keeping only each key's oldest sighting, listed or not, would not do: a listing shows no number for an absent key, so its age cannot be compared.

**Tests.** `OverlayTest.aLaterListingDoesNotReplaceWhatTheRunHadReadInItsCheck`, `everyPageThatCoversAWrittenKeyIsChecked`, and `SerialProgramsTest`. I expected the last to show
the first case, and it did not: the local store compares next versions too, and so refused the made-up state.

**Cost.** A program that reads a folder and then writes a file in it now looks that file up, and is run again if a rival comes first. The overlay and a task's ending have new fields on the wire.
