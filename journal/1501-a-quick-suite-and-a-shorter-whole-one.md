# A quick suite, and a shorter whole one

> Decision, [testing](areas/testing.md).

## The problem

The suite took 26 minutes on 32 cores, and a contributor on four could run only a pattern. The aims were 15 minutes for all of it, and five on four
cores for the format, the lint and the tests that need no cluster and no codec.

## Where the time went

At 9bf91d57 a run took 27 min 34 s, and 322 minutes of CPU time: 36% of the cores. Ten minutes is therefore the floor without cheaper tests.
The functions, then the lint, then the tests and then the release ran one after another, and only eight classes at once.

The first guess was that 340 cold JVMs were the cost. They are not: the 165 small classes take two or three seconds each, which is 4% of the sum.
The time is in about a hundred classes that wait for elections, leases and starting nodes.

## What changed

| Change | Why |
|---|---|
| Two queues: a class of real processes for every three cores, and beside them one of the others for every five | 18 at once in place of 8 |
| The lint and the test of the release run beside the tests, at a low priority and in a folder of their own | They were minutes in which most cores were idle |
| The functions build beside the Java | The same |
| Small classes share a JVM among six | It matters on four cores |

A class's kind is told from the fixtures that it names. Tags were the alternative: they would have to be put on 170 classes, and remembered for each new one.

The changes were not timed one by one. All these runs shared the machine with other builds, so they are upper bounds.

| Run | Load average | Time | CPU minutes |
|---|---|---|---|
| 9bf91d57 | 25 to 100 | 27 min 34 s | 322 |
| Whole, with the shipped functions already compiled | 75 to 170 | 17 min 16 s | 269 |
| Whole, with the new commit and the tests of upgrades | 135 to 310 | 20 min 45 s | 296 |
| `--quick` on four busy cores, as first written | | 10 min 2 s | 36 |

That first `--quick` included the simulations of whole clusters, of which one took 14 CPU minutes. They now count as needing a cluster. Of the
rest, about 11 CPU minutes go to the tests of `continuation`, which compile their guests with clang, and 6 to the lint. Five minutes on four cores
are 20, so the aim needs a cache of compiled guests, or a cheaper lint. Neither has been tried.

## What the shared and busier JVMs found

Three tests had races that a cold JVM on a half idle machine had hidden. No limit or workload was changed.

| Test | The race |
|---|---|
| `FailureDetectorTest` | A node dialled before its peer listened, and a warm JVM ran all ten rounds within the pause before the next dial |
| `TransportTest` | The JDK closes a socket at the selector's next turn, which can come after the call has failed |
| `CatalogTest` | A copy of a change was still on its way to a mirror when the test restored every group in an instant |

`RatisGroupsTest` failed once at a load of 240, when a proposal took over 2.5 s. Its cause was not proven.

## The lint of other languages

`cppcheck` needs no headers, so it would have suited `--quick`. But it could not parse two of our files, and six of its findings in the product were all
false. `clang-tidy` parses what clang does. Old scripts are checked like new ones. That found no bug, and took annotations in three Python scripts
and a dozen in JavaScript.
