# Connections within the limit were closed without a reply

> Bug, [load](areas/load.md).

**Found** as a lead by an outside test of overload. Of 2,500 clients of `/metrics` on a node of 1 GiB, which takes about 3,700 connections, one request in five was closed in silence.

**Cause.** Connections and their unread replies share one budget, of which replies may take half. And a connection that its client has closed keeps its slot until a busy node notices. One that found no room was just closed.

**Fix.** Such a connection gets 503 with `Retry-After`, from the event loop (`RefusedConnection`). Separate budgets would have taken 24 MiB more of each GiB's heap.

**Test.** `RefusedConnectionTest`.

**Cost.** Up to an eighth more sockets, each for at most 5 s. Beyond those, a connection is still closed at once.
