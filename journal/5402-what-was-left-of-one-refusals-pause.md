# What was left of one refusal's pause

> Bug, [load](areas/load.md).

**How it showed.** In an outside test of 54b080bd, a returning node refused 5% to 23% of its ordinary calls while its peers refused only background work. One refusal by a peer stopped all forwarding for 10 s.
[Entry 4230](4230-a-gateway-passes-calls-to-peers-with-room.md) had replaced that pause, and the same test now has no refusal. Reading found three remnants.

| Fault | Fix | Test |
|---|---|---|
| A peer that had refused once stayed marked for 10 s, and probes went to any peer, marked or not | The mark lasts 2 s, and a probe goes to the peer that refused longest ago | `CallForwarderTest` |
| Background work that a peer took counted as needing peers, so it kept a node returning, which leads nothing | Only callers' calls count | `CallForwarderTest` |
| A node that was warming up refused every call the long way, though no peer had room | Its refusals come from the screen too | `SendAdmissionTest` |

**Cost.** None was measured. A flood sends as many probes as before.
