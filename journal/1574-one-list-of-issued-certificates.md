# One list of issued certificates

> Decision, [clients](areas/clients.md).

This replaces the folder of entries 1101 and 1248.

After `rm serials/s1` and a new certificate, `certs --revoke s1` succeeded and the old certificate still worked. With a file for each node, a lost one looks like a node that is new.

All numbers are now in `issued.txt`, whose absence is plain. It is also compared with `nodes/*.pem` before any of those is replaced. That finds an old copy of the list, and a V37 folder that has lost one node's file.

Refusing to issue without the list would be simpler, but an operator could then not replace an expiring certificate. So issuing goes on, the list says `lost`, and `--revoke` revokes what it knows and fails.

A V37 folder leaves no trace if it lost a node's file and that node's `.pem` too, or if V37 has since issued for that node again.
