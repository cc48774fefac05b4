# BigInts differed from Node's

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of scripts. `BigInt.asUintN(64, -1n)` was -1, so half of all 64-bit hashes were wrong, and `-5n >= Number.MIN_SAFE_INTEGER` was false.

**Cause.** Two mistakes of QuickJS 2025.04.26. `asUintN` kept no room for a sign above its highest bit, and returned a negative value that was narrower than asked for as it was.
A comparison with a floating-point number ignored the sign if the exponents differed.

**Fix.** The recipe mends both in C. A negative result of `asUintN` is widened and masked. Scripts must be built again to get it, since each holds its own runtime.

**Test.** `JavaScriptTest.localeMethodsAndBigIntsPrintWhatTheyPrintOnNode` compares values at the edges of limbs with Node. **Cost.** None.
