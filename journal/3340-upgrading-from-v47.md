# Upgrading from V47

> Decision, [testing](areas/testing.md).

**Problem.** Only V37 and V40 were listed as released, so the next change of a format would have refused the folders of a37c69a0. The commit, admission and deletes are about to change, and no test held them to what V47 stored.

**V48** has the same formats as V47. It exists so that `commandFormat()` and a folder's seal tell V47's work from later work. V47 is not in `ALSO_SPOKEN`: rolling from it would keep its protocol between nodes, which is what is to be redesigned. So the upgrade needs a stop.

| How to leave invocations unfinished | Verdict |
|---|---|
| Only kill under load | It finds a round between two steps by luck. It is kept for the log entries that it leaves |
| A function that waits for an object | It stops before the commit, and a sleep does not pass real time, so it would spin into `cpu_limit` |
| **A debugger holds a thread at each step** | Chosen: `HeldCommits`. Twenty calls: five steps, plain and routed ids, appends and puts |

A held virtual thread is expected to keep its carrier, so the old nodes are told that they have 24 processors. Fewer were not tried. After a kill, all twenty must succeed exactly once. After a stop, an undecided one may time out instead, since its age runs on while the old nodes wait for it.

`StoredVersions` and `StoredJobs` add versions, markers, parts, an index, jobs, presets and the newer triggers. Every node has a further disk. Notices and failed disks are not covered.

**Cost.** Two more classes of real nodes, and one more release to build in a fresh clone.
