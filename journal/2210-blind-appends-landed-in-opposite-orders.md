# Blind appends landed in opposite orders

> Bug, [invocations](areas/invocations.md).

**Found by** reading the code ([1590](1590-the-simulator-runs-the-real-commit.md)), and shown by an outside test: 48 calls that each appended to ten logs left four different orders.

**Cause.** The rows of blind appends shared a key, and took their places when they were applied, not when they were decided. One append was enough: a call could read another's output, and still precede it in a log.

**Fix.** Such rows no longer share a key. A commit with several blind appends takes their turns. A commit with just one is decided by that append, so it has no row at the log, and its place there is its moment.

| Option | Outcome |
|---|---|
| Only take turns, for several appends | Safety must not depend on a turn, and an append beside a put would stay wrong |
| Stage every append exclusively | Right, but a shared log would serve one round at a time |
| Let a lone append decide | `OutageSimulationTest` failed, with 93% of bystanders on time in its hour. Rounds chose a shard that was already down, and blocked their other keys |
| **The same, once that shard has just answered** | That test passes unchanged |

**Tests.** `StagedRowsTest.blindAppendsLandInTheOrderOfTheirCommits`. The simulator's `CommitCheck` no longer lets appends commute, and a campaign's `AtomicityCheck` demands one order of commits in all keys.
Two cases of `CommitCoordinatorTest` needed a third key, so that their older round is still one that its home decides.

**Cost.** Calls that append to several shared logs commit one after another, and may get 429. Any blind append waits for their rows. A commit with one append has one more look-up, and if the log's shard dies during it,
its other keys are blocked until that returns. Commands of V40 keep their effect.
