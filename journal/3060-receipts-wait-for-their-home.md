# Receipts expired while damage had stopped their home

> Bug, [replication](areas/replication.md).

**Found by** an outside test, and left open in [entry 2968](2968-receipts-of-a-damaged-home-expire.md). After the revival, a resend appended a second time.

**Cause.** A receipt was kept only if most of its home's nodes were suspects. A shard can need a revival while all of its nodes answer.

**Fix.** The default is turned round. Before a tick, the leader finds the homes of the receipts that are due, and asks each for its status, which takes a majority and a state that is up to date.
The tick names every other hash as silent. So whatever goes wrong, such as an old map or a late answer, keeps a receipt for another day or two. `PeerSuspicion.silentRanges` is gone. The tick's field and its effect are unchanged.

**Test.** `ReceiptExpiryTest` failed without the fix. On a real node, the first script now gets `writes_lost` and one line.

**Cost.** A query for each home that has receipts due, whose answer a node keeps for 10 s, so that its shards do not each ask all others. A tick waits 2 s for every 32 homes that do not answer.
