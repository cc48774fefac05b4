# A deployment looked for compilers only once

> Bug, [continuations](areas/continuations.md).

**Found** by `NativeEngineTest`, which failed once on a busy machine: the compiler was killed, and the deployment got 503 although another was up.

**Cause.** The candidates came from one survey at the start. The other node had begun to listen 1.6 s before, and was not among them. It was probably still suspected.

**Fix.** When the candidates run out, the nodes are asked again.

**Test.** That one, unchanged. No test forces this order. **Cost.** One more survey before a deployment fails.
