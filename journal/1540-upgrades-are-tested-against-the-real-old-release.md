# Upgrades are tested against the real old release

> Decision, [testing](areas/testing.md).

## The problem

0.2.0 refused what 0.1.0 had stored, and a node refused any folder of another `FormatVersion`. Many formats are about to change, so a
test had to come first, and a node had to open V37.

## Where the old data comes from

| Option | For | Against |
|---|---|---|
| Committed data folders (not built) | No build, and no history needed | A checked-out `ledger` has a new inode, so every node takes its disk for a copy. That tests a restore, and not an upgrade. Boot records cannot be committed at all. The folders hold addresses, native code for one processor, and times: records expire after a day and uploads after seven. One part of an upload is 5 MiB on each holder. And a fixture has only what its author thought of |
| **Build 9bf91d57 from the history, and run it** | Upgrades in place, as an operator does. Any later test can make any other old state | It needs a full clone and the old dependencies. The first build took 44 s on four busy cores, and 12 s more with the modules. Each run makes its data again, which is about half of its time |

The second was chosen. The old nodes get their own settings file, so the lab's way of founding may change. The modules are built by the old SDK.

## Forcing the states

- **A move:** `store.repair_rate = 1k` and a drain. The newcomers listen, and never get their files.
- **A split** takes 0.2 s, so racing it was not tried. A debugger makes the old leader's `childHasCommitted` return false. The old class's name can never change, and
  no thread is held, so the node still stops in good order.
- **A suspended invocation:** two of five nodes stop, and a gate hides the last write from the dry run. `mkdir` lists every shard, so the lock is
  taken with the SDK's condition of absence, which the old code treats alike.
- **Entries only:** one of three nodes is killed before anything is written. Its logs show that it gets no snapshot, so it applies every kind of
  old command with the new code. The one node that has flushed the old code's state is killed before the last reading.

As one class, with nothing compiled yet, the two tests took 145 and 81 s on four cores of a host with a load of 80. They are now two classes, which took 85
and 84 s with the old release's modules cached.

Run together on those four cores, they took 128 and 120 s, and 202 s each while the host's load was 150. A build of the old release from nothing took 56 s.

Two deliberate breakages each failed `KilledClusterUpgradeTest`. In one, only the replica that was behind changed one letter of the content type in V37's entries, and a
read through it showed that. In the other, V37's boot record was not read, and the two nodes waited for the third.

## The mechanism

| Option | Verdict |
|---|---|
| Migrate everything, then change the seal | A kill in between leaves a half-migrated folder that the old release opens |
| Rewrite every file that bears the number | The boot record and `retired/` would need steps of their own, and nothing in their layouts has changed |
| **Seal the identity first, and read the other files under either number** | One atomic rename, so there is no state in between. `ledger` is not touched. The boot record still counts, so two of three nodes can upgrade while the third is down |

The cost is that the seal cannot say whether a migration is due, so each must recognise its own old files. And a node that is started by mistake cannot go back.

A wrong guess: I expected to prepare old modules again. The store has only their prepared form, so format 7 of `Preparation` has to stay loadable. Compiled code is
kept under its engine's name, and the rename of the JVM engine's package already makes that engine compile again, which one node of the test does.

## Not covered

No test stops in a joint configuration, revives from a V37 copy in `retired/`, or runs an old module with codecs. A node is killed at two points of its upgrade, not at each.
