# Names and modules

> Decision, [testing](areas/testing.md).

## The problem

An engineer who knows the field guessed what 15 of 30 random classes do. Many names were metaphors (`Lodgings`, `Shelf`, `Steward`), and 46
were used more than once. `cluster` was five things in 24,324 lines.

## What was done

A script renamed 337 classes with their tests, and variables that were named after them, wherever the name resolved to that class.
String literals were left alone, so no setting, metric, route or file changed. Classes that a redesign was about to delete kept their names.

| Before | Lines | After |
|---|---|---|
| `cluster` | 24,324 | `base`, `net`, `replication`, `cluster` |
| `continuation` | 19,475 | `wasm`, `continuation` |

The map as a value went to `replication` and not to `cluster`, since every replica and router reads it. What changes the map stayed.
`prepare` stayed in `continuation`, since it knows the imports and the memory image. A few tests of `wasm` and `replication` stayed in the
module above, beside the fixtures that they need.

Each patch of Ratis now finds its private members when its class is initialised, and `RatisPatches` initialises all of them at start-up.
Seven look-ups used to happen at first use, one of them only when a replica closed. `RatisInternals` is private to the package, so the
compiler keeps new patches there.

## Names that were not taken

| Proposed | Why not |
|---|---|
| `RaftConfiguration` for `Roster` | Ratis has a class of that name, and three files use both. It is `CommittedMembers` |
| `CatalogSegment` for `Segment` | It is the name of the message that carries one. It is `CatalogPartition` |
| Rollback guards for witnesses | Operators see the word in status, health and documents |

## The wrong guess

A rename was thought unable to touch stored data. But the JVM engine stores class files, and those name `GuestState` by its package. So the
engine's name went from `jvm-11` to `jvm-12`, and a module of V37 is compiled again on that engine. Native code names no class.
