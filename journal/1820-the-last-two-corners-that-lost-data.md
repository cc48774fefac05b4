# Two corners that still lost data

> Bug, [replication](areas/replication.md).

## A write took the place of a lost bucket's object

After a revival has lost a bucket's creation, its objects are moved to `recovered-ID` ([1740](1740-every-read-compares-the-buckets-id.md)). A write to a new bucket of the same name could get there first, and ended the object like any other that it replaces.

| Option | Verdict |
|---|---|
| The shard refuses the write, and its sender recovers the object | Three kinds of sender would need that, and a write could wait for a copy of 5 GiB |
| Recover it within the ten minutes for which a replaced version stays | A race with a clock |
| **The shard keeps the version in the key's history, where the collector also looks** | Chosen. Versioning needs the same rows |

## A shard's only voter dated writes by a clock that nobody had confirmed

[1623](1623-a-clock-that-is-behind-got-new-objects-deleted.md) let it do so, to stay available. It now answers 503 until another holder of the shard or of the map has told it the time, which takes one answer.
A cluster of one node has nobody to ask. Neither rule was run on a real node with a wrong clock.

## What stays

s3cmd and version 1 of the AWS CLI follow a move onto itself with a plain delete, which nothing tells from one that is meant. That is a limit, and the manual has it.
