# What still fails or delays calls (open)

> Bug, [invocations](areas/invocations.md).

**A hot key on cold nodes.** An outside test sent 120 calls that read one key, compute for 0.2 s and append to it. In its first burst 24 of the 47 accepted calls failed as `conflict`, and from the third on none did.
Our one traced run accepted 22 and failed none. All 22 were accepted in their first two seconds, and not with a commit. We infer that a cold key serves about one such call a second, and that the rest is luck.

Two rules were tried in the simulator, with calls of two shared keys that compute for seconds:

| Rule | Failed, of those accepted |
|---|---|
| Today's | 236 of 356 |
| Every waiting call's acceptance awaits its commit, for up to 4 s | 207 of 303 |
| A call with rivals that has not reached its commit in 2.7 s is refused, however idle the cores | 137 of 207 |
| Both | 14 of 92 |

Both were left out. Together they still fail calls, and fewer succeed. The first would delay the acceptance of every slow call and end its hedge, and the second would refuse every long call of a function that has one busy key.

**The catalog after a power cut.** In `power_loss_without_some`, the map's group and most shards [wait for witnesses](158-what-cannot-be-told-apart.md), and a node [cannot then know that a key is not revoked](2896-why-a-key-needs-a-lease.md).
We found no flaw in either argument, and did not teach the checker to excuse it. So such a seed still breaks ISOLATED.

**Slow, starved and cold nodes.** The expected failures of `SlowShardsTest` need two commands after an election, in 2 × 15, 27 + 2 × 2 and 23 + 2 × 4 seconds. No rule of timing fits those in 30 s.
One command would, but home could then not know whether a write that was sent has been applied.
