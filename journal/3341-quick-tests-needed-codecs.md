# The quick tests needed codecs

> Bug, [testing](areas/testing.md).

**Found** in a fresh clone, where 18 quick tests failed. `run_tests.sh` tells a class's needs from the fixtures that its source names. `IntraRefreshTest` and `MpegStreamEndsTest` name none, since `NumberedClips` holds their bench.

| Option | Verdict |
|---|---|
| Inherited JUnit tags | About 200 classes would each need one, and a forgotten tag is the same bug |
| Every class that a test can reach | Computed once, by names: it finds no further quick test that needs a codec or a process |
| **Read the superclasses too** | Chosen. It moves exactly those two classes, and changes no test |

**Test.** `QuickTestsTest`, through the new `--list`. **Cost.** Listing all classes takes 10 s on a busy machine.
