# Why the mix of phones costs the platform more

> Decision, [testing](areas/testing.md).

It cost 45 to 65 ms a call, where the reference mix cost 24. These runs of `bench media --rows outside,platform` had six nodes on four shared cores, 30 s of warm-up, and only the
quick compiler. **So the times are two to three times too high, and only the counts carry over.** Each column is one run of 12 s. "Now" has every change up to journal 1783, the store's and the codecs' too.

| For a call | Reference at 20/s: 9bf91d57 | Now | Phones, saturated: 9bf91d57 | Now |
|---|---|---|---|---|
| Calls a second | 19.7 | 19.7 | 10.0 | 19.1 |
| Requests between nodes | 20.7 | 18.0 | 50.6 | 29.5 |
| Of those, appends and witnesses | 10.3 | 8.7 | 19.9 | 13.1 |
| Files pushed and sealed | 0.8 | 0 | 2.5 | 1.2 |
| Reports that an attempt is alive | 0 | 0 | 3.0 | 0.6 |
| Pulls and inquiries | 0.1 | 0 | 8.3 | 3.6 |
| Heartbeats and gossip | 2.9 | 3.2 | 5.6 | 3.0 |
| Context switches | 385 | 287 | 860 | 465 |
| Page faults | 146 | 23 | 715 | 181 |
| CPU outside `cpu_micros`, ms | 63.5 | 52.1 | 139 | 87 |
| Platform CPU, in the next run, ms | 77 | 54 | 139 | 113 |

The counts suggest five causes. I did not isolate them.

- **A long call commits twice.** After half a second it is accepted in an entry of its own, and then reports to three replicas.
- **A large output is a file,** or is too large to go with its claim.
- **Periodic work is shared among fewer calls.**
- **Large heaps were faulted in again.**
- **Long queues make placement ask and pull.** The two mixes ran at different loads here, which overstates this one.

## What is left

The aims of 8 requests and 80 switches are far off. Of the reference mix's 18 requests, 15 are replication's and membership's own, and 3 are the call's. In the profile no one method stands out. A step of over 136 KiB
still takes two entries, though the log now carries content of 256 KiB.
