# Versions replace the search for a linearization

> Decision, [testing](areas/testing.md). How is a long history checked for linearizability? By sorting on versions, with no search.

**The problem.** A campaign leaves tens of thousands of accesses, by clients and from inside functions. Each key has to
be shown linearizable, and a failure has to be something that a person can read.

**An existing checker.** Knossos is not in Maven Central (`knossos:knossos:0.3.10` was not found), Porcupine is a Go
module, and neither Debian nor npm has one. Lincheck is there, but it drives a Java object itself and takes no recorded
history. Using any of them would have added a toolchain to a build that needs only a JDK.

**A search of our own** (Wing and Gong) is short, but exponential in the writes whose reply was lost, and a campaign makes
those on purpose. Its only explanation is that no order exists.

**The choice.** Every reply names a version, and every write has bytes of its own. So there is one candidate order, and
checking it is a sort. A violation is then a sentence: "Put at s0 wrote version 2, and only afterwards Get at s3 read
version 1". Three things were needed to make that cover functions:

- A function's reads cannot be watched, so the probe prints them, and they join the key's history with the span of the
  whole invocation.
- A register hides a write that was applied twice, or after a failure, as soon as it is overwritten. Most function writes
  therefore go to logs that are only appended to.
- Numbering writes would pass every test in which a retry writes the same key. So the probe appends to a log that is chosen
  by the version that it has just read.

**What went wrong.** The first version called 218 reads stale in its first campaign. It had put two reads of the same
version in an arbitrary order and then demanded that real time agree. The search therefore stayed, in `KeyCheckTest`, as an
oracle: on 3,000 random small histories the two must agree, and 3,000 runs of a true single copy must pass.

**The cost.** A 404, a 412 and a listing name no version. Each is checked against every state that it could have met, but
not against the others of its kind, so a contradiction among those alone would pass. And the check trusts versions to order
writes, which is itself a promise, and is checked first.
