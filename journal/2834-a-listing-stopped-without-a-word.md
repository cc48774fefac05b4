# A listing that met a silent shard stopped without a word

> Bug, [invocations](areas/invocations.md).

**Found by** a trace of `chaos --seed 28001`. A program's attempt stopped 0.2 s after it began. Its send was accepted 3 s later, run twelve more times, and failed as "an object that it reads is unreachable".

**Cause.** Look-ups and commits told the gateway or home when a row's home or an index was silent. Listings did not.

**Fix.** `EffectHandler` does so for every step of a run. The send is refused, or its home waits for that shard.

**Test.** `EffectHandlerTest`.

**Cost.** None.
