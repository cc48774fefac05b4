# Why a node that reaches few shards refuses keys

> Bug, [invocations](areas/invocations.md).

A node that reaches neither the map's group nor 8 of the catalog's 24 mirrors refuses keys and new calls, even for a shard that is healthy. We looked for a fix, and found that two promises meet here:
a key works until it is revoked, and no node accepts it once its revocation has returned.

Take a node N with a healthy shard. In one history all other nodes are dead. In the other they are only cut off from N, and the owner revokes the key there. N gets the same messages in both, so it accepts the key in both or in neither.

| Option | Verdict |
|---|---|
| N goes on with the keys that it knows | It accepts a revoked key in the second history |
| A revocation waits for every shard, and N asks only the shard of the request | Safe. But one shard without a majority then keeps a stolen key from being revoked, for as long as that lasts |
| N needs fewer mirrors | The same trade by degrees, since a change needs all but that many less one |

Refusing costs time, and the other choices cost a wrong answer or the means to shut an intruder out. So the refusal stays, and `CatalogTest.aKeyGoesOnWorkingAtANodeThatReachesOnlyAFewShards` is still expected to fail.

## The island of two

We went through [its two histories](158-what-cannot-be-told-apart.md) again, since nodes now keep a counter outside their data folders. That catches a restored folder without any witness, so it might have let an island serve.
It does not: [an image of the whole machine](2500-an-image-passed-for-a-power-cut.md) takes the counter back too. B, rebooted on its image, and the returning C and D are then just a cluster after a power cut without A.
Either they serve without the island's writes, or no cluster starts after a power cut until every node is back. That wait stays too.
