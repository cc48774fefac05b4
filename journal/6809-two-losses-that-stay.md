# Two losses that stay

> Decision, [store](areas/store.md). Can a revival merge copies, and can a backup hold whole commits? Neither was built, for these reasons.

Both come from reading. Nothing was run.

## A revival does not merge copies

It takes two lost disks, and damage beyond parity on the third. The newest copy then lacks some rows, and an older one may have rows of the same keys.

- **Most rows cannot be taken from it.** A head, a count of sharers or a receipt may have changed since, and the lost row is all that could say so. Taking one would serve an old version as the current one, or free bytes that are in use.
- **Rows that never change can,** which are the bytes of small objects. That [was built](2865-a-revival-salvages-a-damaged-copy.md), and [removed](3221-a-revival-chose-between-two-losses.md) as much code for a third fault. So this part has a fix, and it is not in the product.
- **A copy that has lost a table** cannot tell which keys it had, so a key that is absent there may have been deleted or lost.

The remedy is to delete such objects and restore them.

## A backup can hold half a commit

Shards share no order, and a replaced version is kept only for minutes, while a backup takes hours.

| Option | Why not |
|---|---|
| Read a commit's keys again until they agree | The next read may meet a later commit, with further keys. Under steady load that need never end |
| Stop commits meanwhile | An accepted call must end within 30 s |
| Leave out the half that was read | A backup must have every write that was saved before it began, and the earlier version is gone |
| Fence all shards at one cut, and keep what is replaced until the backup ends | This would work, and is needed for records and events too, which are right only beside the very writes that they tell of. It is a new feature, with a step in every commit and disk without a bound |
