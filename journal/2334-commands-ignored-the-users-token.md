# Commands ignored the user's token

> Bug, [clients](areas/clients.md).

An outside test of the manual exported a key's token and used a cluster from `up`. Commands took the owner's token from `cluster.json`, so a read-only key could put, and `url` made a URL that no revocation ended.

`DRIFTWOOD_TOKEN` now counts whenever it is set, unless it came with another cluster's `DRIFTWOOD_URL` that `--dir` overrides. The manual's example now uses its key. A stale token in the shell gets 401. `EverydayUseTest` shows it.
