# The tests of all modules share one queue

> Decision, [testing](areas/testing.md). How does the suite stay under 15 minutes? All modules' tests share one queue. Superseded by [1501](1501-a-quick-suite-and-a-shorter-whole-one.md).

## The problem

`./driftwood test` took 12 of the 15 minutes that it may take on 32 cores. Maven tests a module only when those before it
are done, so the run was the sum of each module's slowest class. In one run the classes added up to 2,121 s, and six ran at
once, yet the modules took 694 s with their compiling. `cli` alone took 178 s, nearly all of it waiting for one class.

## The options

Only the last was built.

- **Maven's `-T`.** The modules are nearly a chain, and a module waits for the tests of those before it.
- **One Maven for each module, side by side.** They could find each other's jars only if those were installed, and an
  installed snapshot is shared by every checkout on the machine.
- **One more module that runs all the test jars.** Every test would get every library, the logger included, and a library
  added to one module would have to be added there too.
- **Compile with Maven, and queue the classes with `xargs`,** each in JUnit's console launcher on its module's own class path.

## The choice, and its cost

The queue, with one class for every four cores. On two cores that is still one at a time. A class can no longer be helped or
harmed by the one before it, and pays for that with a cold JVM: 2 s for the smallest.

It has run once, on 32 cores that other work kept at a load of 80 to 130: 10 min 52 s without the release's test, of which
lint and compiling took 2 min 22 s. The classes added up to 3,801 s there, and the queue got through them in 506 s, so 7.5 of its
eight places were busy. It has not been timed on a quiet machine.

Two tests failed in that run, and both were right. The tutorial's function could never have travelled, because its object was
small enough to arrive as it was opened. And `ReplacementTest` stopped being answered about four seconds after its last kill,
which takes two of each survivor's three witnesses. A quick machine had always finished reading by then.
