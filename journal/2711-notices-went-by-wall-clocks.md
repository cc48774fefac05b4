# Wrong clocks held notices back, or gave them up

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of the core.

**How it showed.** A gateway that was an hour ahead held its calls' notices back. A leader that was two days ahead for 10 s gave up a notice that had failed for 13 s.

**Cause.** The first post was due at the gateway's wall time, and pauses and the day were differences of wall times, perhaps of two machines.

**Fix.** A new or retried notice is due at once. Pauses are on a `NoticeClock`, which a shard's leader runs on its monotonic clock, and the day is a sum of times that one leader measured.
A new leader skips to the end of the first pause. Going on from the last committed reading would never end a pause of an hour if leaders changed more often. Adding up the pauses, as was suggested, would let
some fifty changes of leader give a notice up. First posts and repeats are no longer in one order, so a repeat gets a turn after 16 first posts. Equal turns were tried first, and left a dead receiver's new notices unlisted for twice as long.

Triggers and jobs read a wall clock only to show a backlog's age. The cache of renditions still uses one to drop what is unused, which can only cost a computation or some room.

**Test.** `NoticeDispatcherTest`: a gateway that is ahead, jumps of the leader, and a hundred leaders.

**Cost.** New fields and keys in rows that no release stored. A change of leader brings repeats forward and lengthens the day. `next_attempt` is only an estimate.
