# A format rises in three steps

> Decision, [replication](areas/replication.md).

Nodes of two formats refused each other, so every upgrade stopped the cluster. A release now speaks a range, and uses the cluster's active format.

| Option | Verdict |
|---|---|
| Each node's release is in the map, and `finish` is one command | A node that is down for a downgrade still looks new. It could also get a state of the new format before it has heard of the change, and then be started with the old release |
| The format rises when the last node is new | There would be no time in which to go back |
| **Ask every node, have every node seal its folder, and only then change the map** | Chosen. It needs every node to answer, which an operator can arrange |

Each group then switches by an entry in its own log, which its leader proposes.

No second format exists yet, so the test makes one. It compiles two changed classes, by which a shard in the next format adds a header to new objects, and puts them first on a node's class path.
Three nodes roll forward, back and forward again under a campaign's load. What a later release must gate is still up to its authors: nothing checks that a new message waits for its format.
