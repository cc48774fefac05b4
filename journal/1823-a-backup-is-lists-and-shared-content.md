# A backup is sorted lists over shared content

> Decision, [store](areas/store.md).

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Who copies | The shards' leaders, or a command | The command. Nodes need no credentials of another store and no shared folder. The price is that every byte passes through one machine |
| The layout | A mirror of names, content by its hash, or content by its version's identity | By identity. A mirror cannot hold every key as a file's name, nor two versions. With hashes, pruning needs the set of all of them in memory |
| What is new | A log of changes, or a listing that is merged with the last backup's | The merge. Writes pay nothing, memory does not grow with the bucket, and tags that changed in place are caught. Each run lists everything |
| Resuming | A cursor, or a new run that also merges with the unfinished one | The new run. It needs no further state, and its moment is its own |
| Functions | The prepared code, or the module as it was deployed | The module. Prepared code has JVM bytecode, so a restore would let the owner's token run anything on a node. V37 kept no module, so its functions must be deployed once more |
| Version ids | Keep them, or give new ones | New ones. A shard's numbers must stay above those of keys that it has forgotten, or a cache could serve the wrong bytes |

A restore reads the backup twice, since it checks all of it first. `--verify` stops there.
Each restored version names the one that it follows, so a repeat or a key that is in use is refused by the cluster, and the command then compares the two histories.

## What an outside check found

| Bug | The rule now |
|---|---|
| A key's right was checked against the prefix, while the request named another key | The right is checked against what is read |
| A backup lacked keys whose only version was replaced and deleted between the listing and the look-up | The latest version stands in for one that has gone |
| A second restore into a cluster in use brought back deleted objects, a public policy and revoked keys | A cluster is restored once |

A second reader found three more, by reading. A scheduled `--keep` against a lost cluster's empty successor would have removed the only backups, so a place now takes one cluster's.
A version `null` that was replaced during a listing was saved in the wrong place, and versioning that was enabled during a backup was not restored. Those two have no test.
