# `trust` was the advice for every wait

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the operator's tools, in two forms.

- One of three nodes was upgraded from 0.2.0. Its log and its status called the two running nodes "not answering", and offered `trust`. Nothing named their release.
- Every node was restored. The status said that each was not answering itself, and allowed `trust` only if no disk was restored. `revive` said that every group could go on. `trust` was the only way out.

**Cause.** A wait was only a list of names, and the log and the command each put one fixed sentence around it. The reason of a refused handshake reached only a caller's debug log.

**Fix.** The transport remembers which peers it has refused for their release, and warns once for each peer and reason. The waiting node words its advice itself, in `WaitAdvice`, and the log and the status both show that.
It offers no `trust` while a witness runs another release.

A wrong secret is not told apart in this way: the listener just hangs up, as one that is being killed does.

**Tests.** `WaitAdviceTest`, and `PeerPortFuzzTest.aPeerThatSpeaksALaterProtocolIsRefusedAndToldNothing`.

**Cost.** `advice` is new in `SilentWitnesses` and in `GET /v1/cluster`.
