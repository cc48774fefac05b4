# `undelete` hid an object whose old versions were all gone

> Bug, [store](areas/store.md).

**Left by** [entry 2416](2416-undelete-guessed.md). An object whose versions up to that time had all expired looked like one that was made later, so it was hidden, and the command reported success.

**Fix.** A version now says whether its key had an older one when it was made. If the oldest that is kept says so, the object is named and left alone. Backups carry that.
A version's `earlier_modified_millis` would not do, since a new key inherits it from any key that its shard has forgotten.

Versions that a released format stored do not say, and nothing that is left of them could. They count as first ones, as before.

**Test.** `BackupTest.undeleteLeavesAnObjectAloneIfItsVersionOfThatTimeIsGone`. **Cost.** A flag in the row, and one seek when a versioned bucket gets a new key.
