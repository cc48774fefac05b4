# A move onto itself by an unknown tool deleted its objects

> Bug, [clients](areas/clients.md).

**Found by** a review of [entry 2321](2321-a-move-onto-itself-deleted-objects.md). Its guard knew three user agents, and measured its window between two nodes' wall clocks.

**Cause.** Such a move is a valid copy onto itself and a valid delete. The guard went by who sent them, and not by what was sent.

**Fix.** Nobody changes metadata in order to throw it away unseen. So every copy onto itself marks its version with its client: the key, the first word of the user agent, and the command if that names one.
That client's plain delete gets 400 until it has read the object or copied it elsewhere, or the mark has aged. A batch counts if it names nothing but such objects.
The shard judges the delete in the entry that would apply it, by its own clock. That clock stands still while the shard is down, so an outage does not use the window up.

| Option | Verdict |
|---|---|
| Refuse the delete whatever came between | It breaks the documented program that changes metadata, looks at it, and deletes |
| Guard every batch | `s3cmd modify` and then `s3cmd rb --recursive` would fail |
| Compare whole user agents | SDKs put the operation's features into theirs |
| Let the delete pass, and keep the bytes hidden for some days | The mover's objects would still be gone for its readers, and a delete would no longer delete |

**What stays open.** A mover that checks its copy by a HEAD sends exactly the requests of the documented program, and so does one that waits for minutes, or that deletes other objects in the same batch.
Two equal moves at once can look like the first of those. A store that keeps the object in one history keeps it in the other, so no rule can serve both.

**Tests.** `SelfMoveTest`, whose first case was an expected failure before, and `VersionAgesTest`.

**Cost.** A program that really deletes what it has just copied onto itself, unread, gets 400. The clean-up of one of our own boto3 tests did. The first read by the copier costs a write,
and a batch costs one look-up. A single delete no longer costs one. The log has a new kind of condition.
