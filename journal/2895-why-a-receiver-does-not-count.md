# Why a holder that is being sent its state still does not count

> Bug, [invocations](areas/invocations.md).

[A shard that needs the receiver takes no writes](1701-catching-up-costs-what-was-missed.md) until the transfer ends. We looked for a safe way round that, on paper. Nothing was built, and the bug stays open.
L is the leader, R the receiver, and H the holder that is down.

| Option | What goes wrong |
|---|---|
| R logs and acknowledges new entries before it has the state | L dies and H returns. R cannot lead, and must not vote for H, which lacks saved entries. Today that shard serves at once |
| The same, and R passes those entries on to H | Only a leader's entries may replace others, so R could only repeat L's messages, which H refuses once it has seen a later term. Installing a state, fencing and reviving would all have to keep a log that has no state before it |
| L and R drop H from the voters | That change is an entry, which needs R's acknowledgement too |
| L saves writes alone meanwhile | A saved write would be on one disk |

The second is the only one that could be both safe and no worse than today. It is a new step of the election, and Ratis has no place for it.

Even with it, a write that R has acknowledged is a command, which says nothing without the state that it changes. If L's disk were lost then, and H's had been, a write that a majority had confirmed would be gone although R's disk is sound.
So a node with an empty disk catches up before it counts.

`LaggingVotersTest.aVoterThatIsSentTheStateCountsTowardsAMajority` is still expected to fail.
