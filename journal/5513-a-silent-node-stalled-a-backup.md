# A silent node stalled a backup

> Bug, [store](areas/store.md).

An outside test of backups found it. With one of three nodes paused, a backup had 40 of 600 objects after 100 s.

**Cause.** Requests went to the nodes in turn, and each to that one waited for a minute or five.

**Fix.** A request that takes over a second has its node's health looked at. It is given up if that is silent twice and another node is not. A node that is not ready gets no work until it is. A bound on the time to a reply's first byte was rejected, since a page or a deployment may rightly take minutes.

**Shown by** `BackupRunTest`. **Cost.** A virtual thread for each request.
