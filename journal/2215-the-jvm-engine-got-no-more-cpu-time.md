# The JVM engine got no more CPU time than native code

> Bug, [continuations](areas/continuations.md).

**This is only partly fixed.**

**Found by** a campaign ([433](433-valid-scripts-failed-on-the-jvm-engine.md)): a script that fits its CPU limit natively fails as `cpu_limit` on the JVM engine.

**Cause.** The limit is on time, and that engine needs 3.5 times as much for a script when it is warm, and twenty times when it is cold.

**Fix.** A function is charged a quarter of its time there, also across moves, up to the platform's 10 s of real CPU time. Records and placement still see the real time.

**What is left.**

- A call that needs over 10 s there, so the default limit gains nothing. More would only turn the error into `timed_out`.
- Cold code. A factor of twenty would let a warm function take five times its limit. That was reasoned, and not run.
- A fork's tasks, among which the parent shares out real time.

**Tests.** `ColdCodeTest.theJvmEngineGetsFourTimesALowLimit`. `aScriptThatFitsItsLimitNativelyFitsItOnTheJvmEngine` is back, and is expected to fail.

**Cost.** An endless loop with a low limit runs four times as long on that engine. Continuations have one more field.
