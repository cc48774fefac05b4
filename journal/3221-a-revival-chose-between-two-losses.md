# A revival chose between two losses

> Bug, [replication](areas/replication.md).

**Found** by reading, and shown by a test that was expected to fail. With two disks lost and the third damaged beyond its parity, `revive` took a sound copy of any age
unless [the salvage](2865-a-revival-salvages-a-damaged-copy.md) applied. In that test it gave up 110 later writes for one bad value.

| Option | Why not |
|---|---|
| Prefer the damaged copy, or weigh the two | [Tried](2524-a-revival-gave-up-too-much-for-damage.md). It lost old objects, and entries may be mere ticks |
| Merge the states object by object | More code for a third fault |
| Let the operator name a folder | A fence renames folders, so the name would not outlast a revival that is cut short |
| Revive the other groups meanwhile | That bans disks before the operator has seen the whole loss |

**Fix.** The plan lists a choice wherever the newest copy is damaged and the newest sound one of its epoch is older. Nothing changes until each such group is named to `--use-damaged` or `--use-sound`.
The plan that is made after the fences obeys the same rule. A sound copy that has as much, or a damaged one that has no sound rival, needs no choice.

**Removed.** `CopySalvage`, `LostValues`, `ContentIdentity`, `keysIdentifying` and two calls between nodes. They ran only in a revival, for damage beyond parity.
`LostValueSearch` was to go too, and stays: without it [one damaged value stops a lone node's shard](2521-a-command-that-met-damage-stopped-its-shard.md) when its object is deleted, which is a single fault.

**Tests.** `RetiredCopiesTest.aRevivalChangesNothingUntilTheOperatorChoosesBetweenADamagedCopyAndAnOlderOne`, `aDamagedCopyThatIsChosenGivesItsLaterWrites` and `aDamagedCopyNeedsNoChoiceIfASoundOneHasAsMuch`.

On real nodes `--use-damaged` left 5 of 98 objects unreadable, and deleting them and `restore --prefix` brought all back. That cluster had not settled 120 s later,
probably because the damaged versions were not yet collected.

**Cost.** Where the salvage kept both the later writes and the damaged objects, those objects must now come from a backup.
With three holders that takes three faults. A cluster of two, which outlives no lost disk by itself, gets there with a restored node and damage beyond parity on the other.
