# A script's `AbortSignal.timeout` always fired

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of the fixes to the scripts' shims. A script finished its work in time, and its handler for the timeout then replaced the output.

**Cause.** The signal used a plain timer, and a script runs until no timer is left. On Node that timer keeps nothing alive.

**Fix.** A script ends when only such timers are left.

**Test.** `shims.js`, whose output is compared with Node's.

**Cost.** None.
