# The archive has its functions compiled

> Decision, [clients](areas/clients.md).

Deploying the shipped functions from the archive took seven minutes, and needed a compiler.

| Option | Verdict |
|---|---|
| `init` uploads native code | The owner's token could then run anything on a node |
| Nodes deploy them when they start | A function that the owner has deleted would come back |
| **Each node reads the archive's `compiled/` as a cache, and `init` deploys the plain modules** | Chosen. The lab has that cache already, and a node trusts only its own files |

A checkout's `init` deploys nothing, because its nodes have no such cache.

## The previous secret key

Keys' secrets are derived from the owner's, so changing that ended every published URL. Storing each key's secret would free them from it, but would put secrets into the catalog and into backups.
A second secret key with an end costs one more signature for requests that fail under the first. It is unset by default, since whoever has it is the owner.

## Bytes for each bucket

A counter in each shard's state would cost every write a row, and would have to be recounted after each split and for V37's data. So leaders count their rows instead, for at most 0.2% of a core.

## Measured

From starting three nodes out of the unpacked archive until `init` had deployed seven functions took 11 s, once, on a machine with a load of 60.
No container engine was at hand, so the image and its two files were not run. `docker compose config` accepts the Compose file.
