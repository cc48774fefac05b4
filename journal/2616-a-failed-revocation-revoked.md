# `certs --revoke` failed, and had revoked all the same

> Bug, [clients](areas/clients.md).

**Found by** a review of [entry 2328](2328-revoking-by-name.md), on a copy of the authority's folder from before the node's first certificate.

**Cause.** The names were checked after the list had been written.

**Fix.** They are checked first. The message says that nothing was revoked, and how to revoke from an old copy. Succeeding instead would let a mistyped name pass for the revocation of a stolen node.

**Test.** `CertsCommandTest.aRevocationThatFailsRevokesNothingAndSaysSo`. **Cost.** One more command on such a copy.
