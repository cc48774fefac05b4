# One lost object needed a second cluster

> Bug, [store](areas/store.md).

**Found** by reading: the known issues advised restoring a shard's objects, which `restore` refused for any bucket in use.

**Fix.** `restore --prefix`. The node reads the key's stamp, and writes on the condition that it is unchanged. `If-None-Match` would not do, since a send that arrives late could follow a put and a delete.

| Question | Chosen, and why |
|---|---|
| The whole history, or the current version | The current one. With a history, live readers would see old versions in turn, and a run that is cut short would leave one as current |
| A key under a delete marker | It is absent, as a mistaken `rm` leaves it. The version takes the marker's date, since `undelete` needs a key's dates in order |
| Triggers | None fires, as in any restore |
| A prefix that matches nothing | An error, since it is most likely mistyped |

**Test.** `PartialRestoreTest`. **Cost.** One endpoint, and a HEAD for each key.
