# A call for a delete could commit an output of a deleted photo

> Bug, [invocations](areas/invocations.md).

A review of the known limits found it by reading. A trigger's call for a `delete` can find that the key has been written again, and make its output from that version. If that was deleted too before the commit, the output stood until the next event's call removed it.

Such a call now requires that the version which it has found has not been deleted, by [the same check](3261-a-deleted-photo-got-a-new-size.md) and at the same cost as a call for a write. A workflow is checked only in a step that looks the object up.

`SourceNotDeletedCheckTest` shows it.
