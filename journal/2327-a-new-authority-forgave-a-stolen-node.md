# A new authority's list forgave a stolen node

> Bug, [clients](areas/clients.md).

An outside test followed the manual's change of authority after a revocation. The new authority's empty `revoked.pem` replaced the old one while nodes still trusted both, and the revoked node served again.
Nodes wanted an authority for each list, but no list for each authority.

A node now refuses to start unless a list speaks for each authority, or for one above or below it. Requiring one of each intermediate would have stopped teams that publish only their root's.
An authority that is newer than all the listed ones needs none yet. My first version wanted that too, and so refused the first step of the change as 0.2.0 describes it.
That leaves an old copy of the same list, which forgives just as well. So a node also keeps every revocation that it has seen, in `revocations-seen.pem` in its folder. A running node takes a file with only one authority's list, and warns.

It costs a step in the change of authority, and a revocation can no longer be undone with the old file. `TlsTest` shows both rules.
