# Kept deletes and the room that they free

> Decision, [store](areas/store.md).

Three faults of [3600](3600-undelete-needs-no-room.md), which its author suspected and an outside test confirmed.

| Fault | Mend | Test |
|---|---|---|
| A kept delete was reckoned at its object's size. An empty one freed 187 bytes of rows and counted as 0, so any lack released up to 65,536 in a pass | Its four rows count too, at about twice their size. Too few going is mended by a later pass | `KeptDeletesTest` |
| Dropped rows were expected back within five minutes, but a table on a roomy disk keeps up to 4% of waste for good. So the same lack was released again as that estimate faded. This one was found by reading, and not run on a large disk | The tables' measured waste counts as free, up to half of the margin | `KeptDeleteReleaseTest` |
| On a disk of 512 MiB with 240 MiB of kept deletes, a PUT of 200 MiB got 507 and released nothing | Its gateway tells the holders its size. It counts as stored, unless even all kept deletes would not make room | `UndeleteOnFullDisksTest` |

## The options for a refused upload

Only the last was built.

| Option | Why, or why not |
|---|---|
| Keep 5 GiB free on every disk | A small disk could then undo no delete |
| Double the margin at each refusal | An upload that can never fit would cost deletes, which was [a fault before](3550-what-an-outside-test-of-the-fixes-found.md) |
| **Go by the declared size** | The size is known only at the gateway, so it takes one message |

**Left.** The first send still gets 507, since readers of a deleted object have `store.keep_replaced`. A body without a length, such as a form's, asks for nothing, and nor does a restore.
The size is remembered for one pass, and is passed over if it needs more than 65,536 deletes.

The former test of a refused upload sent 200 MiB and expected no delete to go. It now sends 400 MiB, which cannot fit.
