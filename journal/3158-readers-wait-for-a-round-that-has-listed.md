# Readers wait for a round that has listed

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core, with no fault. A locked program listed a folder and replaced 21 objects, one of which a slow call had reserved. A get of another took 2.5 to 3.1 s in 4 of 9 rounds,
and 0.06 s without the listing. A read is promised never to wait for an open commit.

**Cause.** It is the price of [entry 2611](2611-a-reader-passed-a-round-that-had-listed.md): without the wait, a reader could see that the round had missed a put which came before it.

**Not fixed, and not tried.** The wait is needed only from when the round begins to repeat its listings, and not while it is still staging. But only its runner knows that moment, so the home would need one more command
for each such round, and a reader would still wait for the listings. The wrong answer is worse than the wait.

**Test.** `LateChangesTest.aReaderDoesNotWaitForARoundThatHasListed`, which is expected to fail.
