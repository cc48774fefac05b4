# A kept delete kept a damaged shard alone

> Decision, [store](areas/store.md).

**Found** in [3221](3221-a-revival-chose-between-two-losses.md): after a revival from a damaged copy, and a delete and a restore of its lost objects, the cluster did not settle.

**Cause.** A state with a lost row is sent to nobody. The row used to go ten minutes after its object's delete, and a kept delete now held it for a day. The shard had one copy for that long.

| Option | Verdict |
|---|---|
| A delete keeps nothing that is damaged | Replicas differ in what they can read, so a command may not ask |
| Release all kept deletes of such a shard | Gives up sound ones, and for good on a lone node whose damaged object nobody deletes |
| **The leader names each kept delete whose bytes are lost** | Chosen. It looks only while its replica has lost rows, once in each tick |

**Measured** on three real nodes with `store.keep_replaced=5s`, two lost disks and three objects damaged beyond parity, one run each. Before, the cluster had not settled 150 s after
the deletes. Now it settled in 29 s, and still kept a sound delete. By default it takes `store.keep_replaced` longer.

**Tests.** `LostVersionRowTest`, `KeptDeletesTest` and `RetiredCopiesTest` each cover a part. No test in the suite runs the whole.
