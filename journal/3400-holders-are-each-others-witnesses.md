# A shard's holders cannot be each other's witnesses

> Decision, [replication](areas/replication.md).

**The rule was built in a07e5c1f, and removed again, because it loses a write that rounds keep.** That commit has the code, a model, a simulation and the tests.

## The problem

Each log entry makes two rounds of witnesses, the leader's and one follower's. That is four requests and four syncs beyond Raft's own, and six from 19 nodes.

## The rule

The leader sent an entry to both followers, and counted it once all three had synced it. The other holders' logs stood for two records of a write quorum: a rebooted replica was told how far they reached.
From 19 nodes each follower also told one witness. If a follower was 25 ms late, the entry got rounds, and so did its group for a second.

## The counterexample

Five nodes save a write, and lose power before the next round. Both followers' logs lose their last entry, as on disks that confirm a sync too early. The leader boots later than the others. The followers elect one of themselves, and the write
stays lost when the leader returns. An independent check on real nodes lost it four times of four, and kept it four times of four with rounds. `PowerCutTailTest` now holds it.

**The mistake was in what the model compared.** It took a lost end of a log for an image of the whole disk, and allowed rounds their worst choice of witnesses. By that measure the two rules were equal. But a witness's record is
another file, and it survives when only the log does not. The same power cut strikes every log's end at once, so two such faults are far likelier than two images. The case was seen while the rule was designed, and was written down as
a shift within the stated limit. It should have stopped the rule. The simulation left it out for the same reason.

With that fault added by itself, the model gives the fewest silent nodes with which two lost ends lose a write. Rounds lose it only if a whole write quorum is silent.

| Witnesses that each follower also tells | Requests an entry | 4 to 18 nodes | 19 nodes | More, where peers are not witnesses |
|---|---|---|---|---|
| None | 0 | 1 | 1 | 1 |
| One | 2 | Never | 2 | 2 |
| Two | 4 | Never | Never | 3 |
| Three | 6, as with rounds | Never | Never | Never |

So one further witness mends clusters of up to 18 nodes, and real nodes then kept the write four times of four. It does not mend large ones, which were the aim: there the leader and one witness need only boot late.
Only six requests close that, which is what rounds cost. The other way is for a rebooted replica to wait for a silent peer whenever any witness is silent too, and then a cluster no longer starts without two nodes.

## Other faults of the first rules

Any later attempt must cover these too.

| Rule | What is wrong | Found by |
|---|---|---|
| Three syncs are enough | Two holders restart on old disks, with the third up and answering | Known, and the model |
| A rebooted replica asks its peers' logs | Two are restored without a reboot, and ask nobody. The entry must go into the boot record too | Reading |
| The same | After a power cut the third answers before it has opened its logs | Reading |
| The same | Its disk is too full or too damaged to open them. If it answers, two lost ends lose the write even on three nodes, and if not, the others wait. a07e5c1f answered | The independent check, by reading |
| The same | The leader is restored without a reboot, and its followers on copies. With rounds it knows that it is old, since it has lost their records. Without, it clears them | The model |
| The same | A leader is resumed from a snapshot of its memory, less than a second old. No witness knows a later round. It makes another entry at the same index, and followers take that for a repeat. That is one fault, with nobody silent | Reading |
| The same | A holder tells a rebooted peer of an entry that only it has, and fails. The other two cannot tell that from a saved entry which both have lost, and wait. No rule with one phase avoids this | Reading, and the model |
| The leader tells one of its own witnesses | Two followers' images never ask it | The model |
| From 19 nodes, a copy needs one peer that is no copy | A copy and an image clear each other, with two nodes silent. A copy needs all its peers | The model |

## What it gained

Puts of 10 KB went to six nodes on four cores of a busy machine, with the quick compiler only. The rule was switched on one running cluster, in two turns of 3 s each. Every output was read back, and none was wrong.

| Puts a second on each node | | CPU, ms | Median, ms | p99, ms | Requests | To witnesses |
|---|---|---|---|---|---|---|
| 10 | Rounds | 25.1, 22.6 | 13.7, 14.4 | 64, 37 | 8.6, 8.5 | 4.3, 4.3 |
| | Holders | 19.8, 21.5 | 10.5, 11.4 | 44, 50 | 4.9, 5.2 | 0.2, 0.2 |
| 40 | Rounds | 14.6, 14.1 | 42, 49 | 157, 133 | 5.4, 5.2 | 3.2, 3.1 |
| | Holders | 13.4, 13.6 | 17, 29 | 81, 196 | 3.4, 3.7 | 0.3, 0.8 |

On 19 cold nodes, at 1.5 puts a second each, a put made 10.5 requests to witnesses with rounds, and 5.7 and 7.3 with holders. The idle cluster made 4.7 in the same time. Calls, syncs, slow disks and failover were not measured.

## The choice

Rounds stay. The mended rule would keep about half of that gain, only below 19 nodes, and at the price of a new wait and some 400 lines.

## What to do next

- Share rounds sooner. A round's cost is for the node and not for the entry, and [today](1861-busy-cores-share-rounds.md) only full cores wait for company. That changes no rule.
- Find out why the median fell by more at 40 puts a second than a round takes. A guess is that no entry waited for the one follower that had been chosen.
- `revive` does not see the entry that witnesses say a replica has lost, so it takes such a shard for one that can elect a leader, and leaves it waiting. a07e5c1f mended that in `StoredCopies`. With rounds it needs a lost end of a log and
  the loss of the only other holder of that entry. That case was only read, and needs a test.
