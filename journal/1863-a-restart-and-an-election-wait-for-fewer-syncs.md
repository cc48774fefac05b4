# A restart, an election and a commit wait for fewer syncs

> Decision, [replication](areas/replication.md).

## A restart

[1622](1622-an-ahead-of-time-cache-gains-little.md) left the 7 to 11 s before a node's first reply untraced. One of four nodes was killed and started on two cores, while the others ran.

| Seconds until it | Before, with 828 MiB of replicas | After, with 352 MiB |
|---|---|---|
| Listens | 2.9 | 2.7, 2.9, 3.4 |
| Has opened its replicas | 5.6 | 3.3, 3.4, 3.9 |
| Is ready | 5.9 | 3.7, 3.8, 4.4 |
| Has made a thumbnail | 6.7 | 4.8, 4.2, 4.9 |

It waits for nothing: both cores are full throughout, and nearly half of that is the compilers'. Replicas were opened one after another, and each synced every segment of its log, which made some hundreds of syncs.
On a disk that another program kept busy, the node was not ready after 30 s in three tries. Now only the last four segments are synced, and six replicas are opened at once. The two were not timed apart, and the second column had less to open.

**Full speed within 20 s is still missed.** A node's compilers need over 30 s of CPU, and what runs once for each call is optimised only after a thousand calls or more. On one core, that took two minutes.

## An election on slow disks

With syncs of 1 s, [1703](1703-only-the-majority-asks-its-witnesses.md) wrote its last key after either 13.6 or 17.7 s, and blamed having one entry in flight. A trace of every sync suggests another cause. A put is given 7 s, so the clients' second tries end
at 14.2 s, and a run that is a little slower than usual needs a third try and a whole further commit. I did not see a slow run again, so that is not shown.

The trace also had a sync that nobody had counted. Ratis saves each configuration that it applies, to a file that we write afresh at every start. `ConfigurationSyncPatch` leaves that out.

| | The last key, s |
|---|---|
| Before | 14.0, 13.8, 13.6 |
| Without that sync | 13.0, 12.7, 13.2, 13.1 |

The nodes' files were in memory for both rows, so only the added delay counted. Another 2.7 s of the traced run were spent behind idle rounds, which keep a slow witness busy all the time. Spacing those would leave the lease to
renewals, which are not relayed, so it was not done. Nor was a second entry in flight built: a busy node now wants fewer entries and not more.

A slow disk with the longest log must still be elected before it can be replaced. It could instead pass its last entries on as a late message of the old leader's. That was not built.

## A commit

A leader asked its witnesses only after its follower's reply, which had waited for a round too. It now begins when its own sync ends. That takes one round trip and one sync off the path of every commit, and lets the two gaps of
[1861](1861-busy-cores-share-rounds.md) overlap. It replaces the same step that was taken only for an overdue append. It was not timed.
