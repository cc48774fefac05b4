# An invocation commits all or nothing

> Decision, [invocations](areas/invocations.md).

## The problem

A write was public before anybody knew whether its function could finish. On three nodes with no fault at all, 30 calls of 200 writes were all left
half done, 24 calls that each read a number and put the next all succeeded and left 1, and a contested `rename` left three copies in 39 rounds of 40.
Replay, suspension, dry runs, gates, successors and the guessing of locks all tried to make up for that, and still left 14 known issues.

## The options

| Design | Why not, or why |
|---|---|
| Keep intents, and undo a failure's writes | Readers and triggers have already seen them. An undo needs the same shards that made the invocation fail |
| Make every call serializable | A row on each source turns the main job's one entry into five, and a long run over a changing source never commits. Not built |
| A `commit()` call beside today's writes | What follows a commit must be replayed, so all the old machinery stays. Not built |
| **Two-phase commit, with the invocation's record as the decision** | Home is replicated already, and its leader already watches every unfinished invocation. Readers can ask it, so they never wait |

Only the last was built. A model of it had no wrong history in 100,000 schedules, and each of six shortcuts broke it.

## Decisions within it

**Three paths, not one.** Five steps for every call would cost the main job five entries where it has one. `CoordinatorTest` counts them on 64 shards:

| Keys | Routed id | Plain id | Before: routed to the last, and plain |
|---|---|---|---|
| 1 | 1 | 3 | 1 and 3 |
| 2 | 5 | 7 | 3 and 5 |
| 4 | 9 | 11 | 7 and 9 |

So several keys on different shards cost two entries more than they did, though in five steps however many they are. A thumbnail in four sizes still falls from 15
to 9, because it first made three conditional deletes to learn that its later writes would be allowed, and its id was not routed.

The one-key path keeps the old trade: once its plan is granted, only the key's shard can say whether it wrote, so the invocation is pending while that
shard is down. Staging the one key would let home fail it alone, but costs five entries for three, and leaves a row.

**My first design never staged home's key.** It was to be checked and applied inside Decide, which needs no row at home. The store's side staged it in
Plan instead, and that is better: it covers every key of home's shard and not only the one with the id's hash, and a conflict there shows before any other
shard has been asked. It also lets several keys in home's shard take one entry.

**The outcome rides in Decide, and the keys in Plan.** The largest ending is about 935 KiB and the names may take 768 KiB, so one command could not hold both.
Finish carries only numbers, in the order of the plan's keys.

**Home numbers the rounds, and a nonce tells a repeat.** In the model the attempt names the next round. An attempt that is run again on another node does not
know that number, and would pay an entry to be denied first. A plan that arrives very late can open a round that nobody coordinates. It writes nothing, and the
next retry aborts it.

**An abort never ends an attempt.** A coordinator whose round was aborted, or gave way to an older one, plans the same changes again. Only a changed
version runs the function again. So a late repeat of Retry, or an impatient plain put, costs three entries and no computing.

**Admission of large commits is at Plan,** where their cost is known. `BurstGate` and `WriteTrials` guessed it from earlier calls and dry runs, and three known
issues were bursts that they guessed wrong. The limit of 96 commands at a time has not been tuned on many shards. See [1523](1523-admission-cannot-see-a-keys-queue.md).

## What it costs

- A home that is down blocks the keys of its staged rounds, on shards that are well.
- An invocation that needs a shard which stays down for 22 s now fails, where one that had written used to be suspended and finished. It has written nothing, so it can be sent again.
- A program can no longer show progress through an object.
