# Repair takes what is idle

> Decision, [store](areas/store.md).

## The problem

Each shard fetched one chunk at a time, within a fixed 64 MiB/s for the node. That is slow on a good link, and too much for forty newcomers behind one uplink.
A newcomer that restarted read every byte again.

## The choice

A node rebuilds up to 16 more files at once, and different files come from different holders. `RepairWindow` limits the chunks in flight by their delay, as background
transports do: it grows until they take 15 ms longer than the quickest. A budget for each rack would need its uplink's speed and a coordinator, and would not see a busy disk or core.

## Measured

Three nodes on four cores, which other work also used. One lost all of its files and was restarted.

| | Rate |
|---|---|
| 9bf91d57, 1.1 GiB | 64 MiB/s |
| Now, 0.9 GiB in files of 0.3 to 8 MiB, beside a saturating load on another cluster | 115 MiB/s |
| Now, 3 GiB in files of 8 MiB | 205 MiB/s after its first two seconds, and 280 in its best second |
| The same run again, on quieter cores | 310 MiB/s |

**400 MiB/s was not reached.** In the last two runs the cores were about 95% and 80% busy. Meanwhile 500 of 500 small calls succeeded, with a p99 of 150 and 80 ms.
The uplink is covered only by a model, `RepairWindowTest`: 1 or 40 receivers fill 90% of it and keep its queue under 50 ms.

## Cost

The window is the node's, so one slow sender narrows it for all shards. It is never less than one chunk.
