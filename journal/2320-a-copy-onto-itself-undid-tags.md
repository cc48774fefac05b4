# A copy onto itself undid confirmed tags

> Bug, [clients](areas/clients.md).

An outside test of the clients changed an object's tags while a copy onto itself ran. The old tags came back in 10 of 10 rounds.

The gateway read the tags at the start and wrote them at the end, under the condition that the version was the same. Tags change without a new version, so the condition held.

A put can now name attributes that the shard takes from the version that it replaces, in the same step (`kept_attributes`). A condition on the tags would have worked too, but would copy the bytes again after each change.

Other copies write tags that the request names, or write to another version than they read, so either order of the two requests explains their result. That includes a copy in parts, whose tags are the upload's, as in S3.
Buckets' settings are read and written in one transaction of the catalog.

`SelfCopyTest` and `ObjectMachineTest` show it. It costs a new field in the log, which old entries lack.
