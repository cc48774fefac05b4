# A lagging thread was taken for a queue

> Bug, [load](areas/load.md).

**How it showed.** [On crowded cores](5403-only-a-queue-is-overload.md) a burst's refusals outlasted it. With three busy loops on each core, nodes that had served 240 fetching calls a second served 189, 161, 158 and 140 in the next 20 s.

**The cause.** A call's time in queues was reckoned as 130 times a message's wait for a thread. On full cores that factor was measured as 30 to 90 at a wait of 1 to 9 ms, and as 9 to 30 above it.
Other programs lengthen that wait too, and no refusal shortens it. So a wait of 5 ms explained any call's length, every waiting call kept its place, and each round admitted fewer than the last.

**The fix.** The guess is now only a limit, and `RecentWaits` sets two more.

- A queue delays nearly all calls, so it is no longer than their waits' harmonic mean. A call that fetches counts only until it reaches its service, and after that only a queue for cores keeps its place.
- What a call computes beyond 20 ms queues for cores, which is measured. So thumbnails' thread waits count for a fifth.

That mean, less the time in queues, also replaces the least recent wait as a call's own length.

**What failed.** With the mean as a limit at any load, a flood's first 4 s at ten times had 0.58 of the capacity on time in place of 0.87, since ended calls tell of a shorter queue. It now holds up to twice the pace.

**Test.** A sixth property in `RefusalPropertiesTest` makes every thread wait 5 to 50 ms. It failed for 19 seeds of 24 before, and fails for none of 100.

With two busy loops on each core, real nodes served 152, 124, 121 and 113 of the 240 before, and 240, 240, 238 and 240 after, in one run each.

**Cost.** Those cores were full, and the calls took 2.3 s, as against 1.7 before the burst. The half that used to be admitted took 1 s.

**What is left.** If threads lag and nearly all calls also wait for something that was not foreseen, such as slow syncs on every node, the two limits agree on a queue that is none.

While a test suite took 95% of the same cores, at a load average of 240, the test of calls beside a slow shard still had 34%, 41% and 50% of its other calls refused, against 42% before.
Those that succeeded took 0.4 to 0.9 s. Whether the nodes had any room then was not measured, since the control was not run.
