# One deadline

> Decision, [invocations](areas/invocations.md).

## The problem

An invocation had limits of 22, 18 and 8 s, new allowances of 19 and 14 s after three kinds of outage, and 11 s within which a retry was not worth
starting. Nearly all of them were there so that a call which had written would not be cut off. `Backlog`, `RetryPace` and suspension kept their books.

## The choice

A failure is now clean, so running out of time costs only a resend. What is left is the promise of 30 s, less a reserve for the commits that fail the invocation.
Those are one, or two if a write to one key must be barred. They were three.

| Kept | Why |
|---|---|
| New time after the home lost its majority | Otherwise every call that was under way at a power cut would fail, though nothing is wrong with it |
| The time since a restarted replica heard the other holders counts | Cold nodes have taken 13 s to elect a leader, and 19 s more would be late. It is now a flag on each invocation and one time in `HomeOutages` |
| A larger reserve while commits are slow | With commits of 8 s, two need 16 s |

| Deleted | What is lost |
|---|---|
| Suspension, and new time after an outage of a shard to be written | Such a call fails as `timed_out` if the outage lasts past its deadline |
| `RetryPace` | Retries after an outage are limited only by their flow's share. Not measured |
| Holding a restarted node's slow start back for its old invocations | They compete with new calls, as retries of eight times the weight. Not measured |

## A wrong guess

At first the leader settled a quiet attempt's round at once, on any shard. `SlowShardsTest` showed that on starved shards this spent two commits on aborting a
round for a retry that would never be started, and a third on the failure: 32.7 s with commits of 8 s. Now a starved shard is asked only at the deadline, which is
10 s there, and the same case ends in time. Three cases that were expected to fail now pass: commits of 8 s on starved nodes, the same on slow disks, and a second
attempt after ten seconds of slow commits. One is left: an election that slow disks draw out to 23 s, followed by two commits of 4 s.
