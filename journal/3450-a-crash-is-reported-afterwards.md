# A crash is reported afterwards, and no run is logged before

> Decision, [invocations](areas/invocations.md). A crash is reported afterwards, and no run is logged before: built, and taken out.

**This was built, and taken out again.** Commit f0daa55b has it, and [the end of this entry](#why-it-was-taken-out) says why.

## The problem

[Entry 2804](2804-an-early-run-is-counted.md) had home log each run of a named id before it began, so that a function which kills its node could not do so for each resend. That doubled the log entries of the common call,
and is most of [what the fixes cost](2960-what-the-fixes-cost-the-main-job.md). It also needed [a second rule](3123-a-second-send-jumped-the-queue.md) for sends that met the note. No way for a function to kill a node is known.

## The options

Only the last was built.

| Option | An ordinary call pays | Why not |
|---|---|---|
| Two of home's holders keep the note in memory | Two messages and a round trip, unless its client marks it as a first send | Most callers would not mark it |
| After any node's death, accept every named id first | Nothing | It adds an entry to each call and ends late refusals, just when a machine has failed |
| A local note, which only its own node heeds | Nothing | The bound is the number of nodes. `DeadlyFunctionTest` has three, and would not have noticed |
| A local note, which is reported to the id's home | A look-up before each run | That is a message again |
| **A local note, which is reported to every node** | **Two writes to memory** | |

Each node keeps the hashes of the ids that run on it in a mapped file of 32 KiB (`CrashSuspects`). Its next process sends what is left there to every member, and they accept those ids before they run them. Home counts accepted runs as before.
The file is in `/dev/shm`. On the data disk it would outlast a container, but a write to a mapped page can wait for a stalled disk, and would hold its carrier thread.

A client that resends at once is quicker than a restart. So the shipped clients say `Prefer: resend` once a send's fate is unknown, and such a send is accepted first too.

## What it gains

`call_cost.py` on four nodes that shared four cores of a busy machine, at 15 calls a second each. The two clusters took turns, for three windows of 8 s. The compiler was still at work, for 2 to 11 ms a call. No answer was wrong.

| A trivial call | a37c69a0 | Now |
|---|---|---|
| Routed: entries and requests | 2.0, 13.7 to 13.9 | 1.0, 8.2 to 8.3 |
| CPU, ms | 36.7, 32.8, 27.6 | 28.1, 24.0, 21.6 |
| Median wait, ms | 23.4, 23.6, 19.9 | 16.2, 15.2, 14.7 |
| Plain: entries and requests | 3.7 to 3.9, 20 to 24 | 2.8 to 2.9, 17 to 19 |
| CPU, ms | 53.9, 42.7, 37.5 | 41.4, 34.0, 35.4 |
| Median wait, ms | 95, 49, 36 | 39, 27, 28 |

Slow disks refuse less again. In the simulator, with commits of 5 s, 541 of 1,200 calls are accepted where 200 were.

## The cost

- **The bound is looser for other clients.** Until the first victim has restarted, each unmarked resend can kill a node. A trigger can kill two of its shard's holders in that time. A function that made its machine reboot would leave no note.
  Such a caller could always have taken a new id, or none.
- An unmarked resend of a recorded call runs again until it learns of the record. `SpeculationBudget` has its account of those back, and looks ids up while they are common.
- A marked resend cannot be refused for the queue that it will meet. There are only as many as a dead gateway had open calls.
- `V47RunNotes` stays, so that old entries apply exactly as they did. Its rows are never removed, and are at most 65,536 in a shard.

## Why it was taken out

The looser bound is a weaker promise, and I was wrong to take it for a cost. `DeadlyFunctionTest` hid it, since its nodes restart in no time. With 24 simulated nodes that stay down for 30 s, unmarked resends each second killed 23 or 24,
where the logged note allows 2 (`SlowRestartsTest`). The victim dies before it has sent anything, so no rule without a message can know the id sooner.

The note is back in the log, for triggers too. A send that says `Prefer: first-send` needs none, since a client that lied could as well take a new id. The client libraries and `bench` say it for the ids that they have just made.
Those calls take the path that was measured above, which was not measured again. Any other named id costs what it did.

Next I would have two of home's holders keep the note in memory, which costs a round trip and no sync.
