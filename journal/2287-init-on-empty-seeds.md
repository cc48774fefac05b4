# `init` on empty seeds founded a second cluster

> Bug, [replication](areas/replication.md).

**Found** as the remainder of [1545](1545-a-cluster-is-founded-only-on-request.md), and reproduced by an outside test. A seed started once without its volume, and got an `init`.
It answered 404 for a saved object, and confirmed a put that vanished when the volume was back.

**Cause.** All that said "this node has a cluster" was in the data folder. 1545 had replaced the file outside that folder with the command, when each covers what the other misses.

| Option | Verdict |
|---|---|
| `init` prints an id for the settings | That is `cluster.founding_nodes=0` again, and the default stays unsafe |
| Remember it in the machine's memory | A volume is most often missing after a reboot |
| **A file beside the settings, or in systemd's cache folder, in every cluster** | Chosen. `init` is refused while any seed has one, and names the files |

The file has the name that 0.2.0 gave it, so those count too.

**Left.** Seeds that all lose that file together with their data, as containers that are made anew can, have exactly what they had at the first founding. Only `cluster.founding_nodes=0` tells them apart.

**Test.** `FirstMapFetcherTest.seedsThatHaveAllLostTheirDataFoldersFoundNoSecondClusterUntilAnOperatorLetsThem`. `seedsThatKeepNothingButTheirSettingsRefuseAnInit` shows what is left. The unit was not run under systemd.

**Cost.** To found a new cluster on the same seeds, delete one more file on each. `KnockReply` has a new field.
