# One object at an origin stopped every backup

> Bug, [store](areas/store.md).

Outside tests of origins and of backups found it. With one archived object, `backup` waited for five minutes, and left no manifest for any bucket.

**Cause.** A page of versions copied each of its objects, and failed if one did.

**Fix.** A page shows such objects as they are listed. The command has each copied by a request of its own, and names those that fail. If the origin cannot be listed for 30 s, it names that and goes on with what is here. `undelete` no longer copies what it will not change.

**Shown by** `FollowingTest`. **Cost.** Two more requests for each object that is copied in.
