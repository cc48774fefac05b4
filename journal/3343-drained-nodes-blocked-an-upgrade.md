# Drained nodes blocked the end of an upgrade

> Bug, [invocations](areas/invocations.md).

**Found** by a user who drained a node, stopped it and ran `upgrade finish`. It was refused for about 15 minutes, until the node was declared lost.

**Fix.** A drained node that is silent is passed over, as a lost one is. No group names it, and if it returns with the old release, the handshake refuses it. A drain that is cancelled meanwhile changes the map's epoch, so the revision that raises the format is refused. One that answers still counts, since it may serve clients. The refusal now says what to do.

Forgetting a drained node as soon as it is silent was rejected: `drain` and `status` still have to say whether its files are needed.

**Test.** `UpgradeFinishTest`. It has one release only, so the format does not rise in it.
