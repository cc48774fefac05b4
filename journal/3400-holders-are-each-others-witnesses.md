# A shard's holders are each other's witnesses

## The problem

Each log entry made two rounds of witnesses, the leader's and one follower's. That is four requests and four syncs beyond Raft's own, and six from 19 nodes. [1704](1704-what-ratis-costs.md) had refused to
count three logs in place of them, because two old disks then lose a write.

## The rule

The leader sends an entry to both followers, and counts it once all three have synced it. Raft alone then protects it from one old disk. Against two, the other holders' logs stand for two records of a write
quorum: a rebooted replica is told how far they reach. If a follower is 25 ms late, the entry gets today's rounds, and so does its group for a second. `HoldersAsWitnesses` has the argument.

## What was wrong with the first rules

| Rule | What loses a write, or else is wrong | Found by |
|---|---|---|
| Three syncs are enough | Two holders restart on old disks, with the third up and answering | Known, and the model |
| A rebooted replica asks its peers' logs | Two are restored without a reboot, and ask nobody. So the entry goes into the boot record too | Reading |
| The same | After a power cut the third answers before it has opened its logs. It now answers only afterwards | Reading |
| The same | The leader is restored without a reboot, and its followers on copies. It used to know that it was old, since it had lost their records, and now clears them. So it tells of its boot record too | The model |
| The same | A leader is resumed from a snapshot of its memory, less than a second old. No witness knows a later round. It makes another entry at the same index, and followers take that for a repeat. **One fault, with nobody silent.** Followers now compare repeated entries, and a leader retires if one has more of its term than it has | Reading |
| From 19 nodes, the leader tells one more node, named in the group's configuration | It needs a new kind of member, with its own changes. If it is one of the leader's own witnesses instead, two followers' images never ask it. So each follower tells one of its own, which costs one request more | The model |
| From 19 nodes, a copy needs one peer that is no copy | A copy and an image clear each other, with two nodes silent, where a write quorum of three would have waited. A copy now needs all its peers | The model |

## The proof, and what it does not say

`HoldersModelTest` tries every fate of every node and every set of silent nodes, for five shapes of quorum, in two seconds. Faults that lose a write under the new rule also lose one under rounds, **with some choice of
witnesses.** Nine broken rules each fail that. `MachineSimulationTest` runs the real protocol on 3 to 24 nodes with slow followers, moves, reboots and two old disks. It passed 6,000 seeds, and catches four flaws. Two earlier seeds
failed, 1350 and 2556. Both lost an entry that two of three nodes had saved by rounds before both were restored, which is the old limit, and the check now leaves that out. Neither test has Raft's elections or snapshots of memory.
`WitnessedAcknowledgementsTest` covers those on real nodes.

No rule that tells other nodes can keep the same writes in every single history. What changes is which faults coincide. Up to 18 nodes, a write was lost if a holder and one of its two quickest witnesses went back, and the rest who knew were
silent. Now, for about a second until the next round, it is lost if two holders go back and the third is silent. A log that loses its synced end in a power cut counts as going back, where before a witness's record had to be lost too.
From 19 nodes a further witness must be silent as well.

A majority waits in two new cases, and the model finds no others:

- A holder tells a rebooted peer of an entry that only it has, and fails before passing it on. To the other two that looks like a saved entry which both have lost. `revive` now sees such a wait, and ends it.
- From 19 nodes, a node on a copied folder has a silent peer.

A node that is starting also answers others' checks later, by the time that it takes to open its replicas.

No stored format changes. The boot record holds the same message, and a folder of an earlier release has only entries that rounds have covered.
