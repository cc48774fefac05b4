# A continuation can be resumed twice

> Decision, [invocations](areas/invocations.md). Can one function visit six holders at once? Yes. A fork is an effect, and its tasks only read.

## The problem

The slowest calls of the reference mix were contact sheets, which visited six holders one after another. At low load a sheet took 5.1 times as long as a
thumbnail, while five of its six holders stood idle. MITOSIS and Faasm fork a function to reach more cores. We wanted to fork one to reach
all of its data at once, without giving up sequential source or any promise.

## The choice

A fork is an effect. The handler encodes the continuation once, restores a copy for each task, and answers each copy "you are task i". From there a
task is an ordinary attempt, which is placed, shipped, parked and spilled as any other, except that it reports to its parent and not to home.
The original is then answered with the results. Home knows nothing of forks, and no log entry is added.

**History.** Each task keeps a branch of the history, named by the parent's digest and its index. When all have ended, their observations are appended
to the parent's in the order of the tasks. So an intent looks just as it would had the tasks run in turn, and result reuse, which repeats
look-ups one by one, needed no change. The first sketch recorded a fork as one nested answer, which would have made every sheet unshareable.

**CPU.** These were weighed, by argument:

| Option | Verdict |
|---|---|
| Each task may use all that is left | Eight tasks could use eight limits before anyone added them up |
| Each task gets an equal share | A sheet with one huge photo would fail where running in turn succeeds |
| Shares, and a task that outgrows its share is run again alone with all that is left | **Chosen.** The answer is that of running in turn, and at most one limit is wasted |

**Lost tasks.** A task reports to its parent as an attempt reports to home. One that is silent for 1.5 s is run again, and the third run may
not move. After that the parent's attempt stops, and home recovers it as usual.

## What it costs

- The parent's live state is shipped once for each task, where it used to be shipped once for each hop. That is the same number of bytes.
- Tasks cannot write or fork, so a tree of work needs several forks in a row.
- All tasks start on the parent's node, which restores each copy only to encode it again when the task moves.
- The simulator's forking workload catches a parent that forgets what its tasks saw, at seed 74.
