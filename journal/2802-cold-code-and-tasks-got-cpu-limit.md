# Cold code and tasks got `cpu_limit` on the JVM engine (partly mended)

> Bug, [continuations](areas/continuations.md).

**Found by** a campaign, and left open by [entry 2215](2215-the-jvm-engine-got-no-more-cpu-time.md).

**Cause.** That engine gets four times a function's limit, but a fork shared out the plain limit, less the real time that its parent had used. And cold code needs twenty times, or sixty if several threads run it.

**Fix.** A fork shares out what its parent really has left, and the parent is charged for its tasks at its own rate.

**Tried and removed.** The commit "continuation: stretch CPU limits for cold code and tasks on the JVM engine" made the factor 64 until a module had used 10 s since it was loaded.
Four cases of `HostileFunctionTest` then failed, because the engines disagreed the other way: work that gets `cpu_limit` natively ran to its end there. Not all cold code is slow, and time alone cannot tell which is.

**What is left.** Cold code, tasks whose parent runs natively, and a call that needs over 10 s on that engine. One that takes 9 s natively needs about 30 s, by when every call must be answered, so no accounting can let it succeed.

**Test.** `ColdCodeTest.soItDoesForTheTasksOfAFork`.

**Cost.** A task that runs natively gets four times its share of a low limit if its parent is on the JVM engine.
