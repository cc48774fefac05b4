# One broken link stopped updates and triggers

> Bug, [store](areas/store.md).

An outside test of clients' records found it. One node could not reach one shard's leader. Its plain puts were relayed by a follower, but each call there that updated a key got 429, and triggers stopped.

Requests for a turn went straight to the leader, and silence was read as a queue. They now take the router's way: if only others reach the leader, a follower passes the request on, once. That covers places in a line of appends, renewals and ends too.

Such a request takes one more hop, and a search for the follower. `TurnsTest` shows it.
