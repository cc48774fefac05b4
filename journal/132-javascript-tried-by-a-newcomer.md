# JavaScript and real programs, tried by a newcomer

> Decision, [continuations](areas/continuations.md). What stops a newcomer who writes a script, and can a deployment recall the leases? Three things, now mended. Not safely, since the map does not list their holders.

Somebody who had seen none of the code followed the README and the tutorial on a cluster of four nodes, with about fifty small
programs of their own, Python from npm, and `curl`. No answer was wrong. This entry has what stopped them.

## What was changed

- **A machine without apt's package lists could not build QuickJS,** and so could not start a cluster. The recipe found Debian's mirror by
  a label that is in those lists, and most container images delete them. It now goes by apt's configuration, as the other recipes do.
  With no lists and only Debian 12's keys, it fetched and built Debian 13's source. Ubuntu's mirrors have no such release, so a checkout needs Debian.
- **A script had no `/tmp`.** Writing `/tmp/x` failed with the rules for a bucket's name, and reading `/BUCKET/KEY` said that there is no such
  object. The first now works, from the script's own memory, and the second says how objects are named.
- **`driftwood invoke` resent a local cluster's call only through the node at which it began.** It now goes on to the others.

## From a changed script to its result

These are from a host whose 32 cores had a load of 22 to 52.

| Way | Runs | Time |
|---|---|---|
| `build`, then `PUT` and `POST` over HTTP | 13 | 2.6 to 2.8 s |
| `build`, `deploy` and `invoke` | 7 | **5.0 to 7.0 s**, with a median of 5.3. The aim is 3 s |

Building a script took 1.2 s, of which 0.2 s was bundling, so the launcher now does that without a JVM. `deploy` and `invoke` run without the
optimising compiler, which took a call's CPU time from 2.6 to 1.3 s. Three commands have not been timed on a quiet machine since.

## Why a deployment still waits for the leases

The remaining 2.2 s are the wait for [read leases](70-a-catalog-with-read-leases.md). The obvious shortcut is to ask every member to give up its lease,
and to wait only if one does not answer. It was not built, because it is not safe: the map's members are not the leases' holders. A node that
was cut off and replaced is forgotten by the map, yet until it learns that from the map's group it can renew its lease from the mirrors. Nobody
would ask it, and it would start the old version after the deployment had returned.

A safe recall needs the holders on record. Either a node registers in the catalog before it holds a lease, or each group's leader remembers who has
renewed and answers "unknown" for a lease's length after an election. Both change the protocol that also revokes keys. We judged that too much for
two seconds which `deploy --invoke` already hides.

## Under faults

Six clients called a script that reads a range and appends a line, while it was replaced. Each of the four nodes was killed in turn during a
deployment, and two came back with empty disks. In two runs, all 3,739 and 3,452 calls had the right answer from a version no older than the last
confirmed one, and the logs held each line once. After all four nodes had been killed together, each ran the script. A deployment also survived the
death of its compiler's node. Python took 340 s to deploy on four busy cores, and an emptied node answered its first call of it in 1.2 s.
