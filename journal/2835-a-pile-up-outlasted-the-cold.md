# A pile-up outlasted the cold, and slow calls with rivals were accepted in it

> Bug, [invocations](areas/invocations.md).

**Found by** counting replies by time in `chaos --seed 28004` on eight cores. Refusals rose from 200 to 530 a second, a minute after the nodes had started, and the median call from 1.1 to 1.7 s. After the next restart they rose from 400 to 900.
Of the ten failures with a majority that we read, six had been accepted without a commit, when they were over 3 s old.

**Causes.**

- [Refusals are paced](820-refusals-kept-cold-nodes-from-electing.md) while a node is cold, which is a fixed minute. The clients that had piled up in the outage were still there when that ended.
- A call with rivals [awaits its commit](2020-a-turn-outlasts-its-commit.md) for 4 s, and is then accepted, in case it computes for long. On full cores it had only been waiting for look-ups, and had its whole queue ahead of it.

**Fix.** The pace goes on until the refusals pause or the cores keep up. While messages wait 20 ms for threads, a call with rivals that has not reached its commit after 3.2 s is refused.
To pace every lagging node's refusals would slow those of an ordinary overload, whose clients may have a better node.

**Tests.** `ResendThrottleTest.aPileUpThatOutlastsTheColdOnFullCoresIsPacedUntilItHasDrained` and `ContestedFunctionsTest.onFullCoresOneWithRivalsThatHasNotReachedItsCommitInTimeIsRefused`.
Both have only the rule. No pair of campaigns on equally busy cores compares before and after, so **a gain on real nodes is not shown.**

**Cost.** A flood that begins in a node's first minute, and keeps its cores full, has refusals of up to 2 s for as long as it lasts. A function with rivals that computes for over 3 s gets 429 on full cores.
