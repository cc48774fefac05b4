# Where a trivial call waits on small, busy nodes

> Decision, [replication](areas/replication.md).

## The problem

At [600 nodes](1827-the-new-commit-on-600-nodes.md) the median of `sample` was 172 ms at a quarter of the load, and 393 ms at three quarters. Six nodes on eight cores, which is what each machine had, show the same here: 115 to 365 ms at 300 calls a second.

## Where it waits

**The guess was wrong.** Functions never queued for a core, so no round was put off for that. The load's ids are not routed, so a call makes three commits in a row. With a median of 242 ms, each took 70 ms:

| | ms |
|---|---|
| To the leader and back | 4 |
| For the entry in flight, and the gap after it | 33 |
| The follower's log | 5 |
| The follower's wait for its last round, and the gap after that | 9 |
| Its round of witnesses | 8 |
| Messages, the leader's own round, and applying | 11 |

The cores were about 87% full, and every step waits for one several times. **9bf91d57 waits as long.** The run with a p99 of 383 ms was from before commits waited for witnesses.

## Each change

The rows took turns three times, for 5 or 6 s each, at 300 calls a second. All but the first were switched on one running cluster. The host was busy.

| | Median, ms | CPU a call, ms |
|---|---|---|
| 9bf91d57 | 190, 144, 276 | 21.0, 21.1, 21.6 |
| Before | 219, 115, 227 | 20.9, 21.4, 21.1 |
| The spare follower is called after 100 ms, and not 25 | 151, 170, 150 | 21.6, 21.6, 21.8 |
| And rounds have no gap that follows the lag. **Kept** | 118, 171, 116 | 21.9, 21.8, 21.9 |
| And entries are 24 lags apart, and not 64 | 133, 144, 114 | 22.9, 22.9, 22.6 |

The spare had been called for up to nine entries in ten, and then asked its own witnesses. Its patience now grows by the gap between entries, so up to 100 ms. The gain is about a third of the wait for 3% of the CPU, and is not far outside the noise.
An earlier series on a fuller host showed less: 881, 297 and 259 ms before, and 295, 206 and 231 after. With no gap between entries at all it gave 307, 270 and 227.

## No second entry in flight

It could at best remove the 33 ms, and would do so by making an entry for each command: 3.0 a call where there are 1.2 to 1.9. The last row goes a third of that way. It costs 4% more CPU and gains nothing, since each entry then waits longer for the cores. At 100 calls a second and with cores free, a command waited 0.7 ms
for the entry in flight. On slow disks more entries are more syncs. So it was not built.

What does help is fewer commits: a routed id makes one. The collapse under churn was not reproduced.
