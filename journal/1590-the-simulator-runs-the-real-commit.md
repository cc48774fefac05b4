# The simulator runs the real commit

> Decision, [testing](areas/testing.md).

## The problem

The commit of several keys existed as a Python model, which left out splits, time, the two short paths and the order of appends. The Java
simulator had a fake store of one number for each key, behind the real deduplicator. Most of the new protocol is in the store: rows, who waits
for whom, and what a reader does. A fake would have tested a second implementation of that.

## What it runs

Each shard is one `MemoryTable` under the real `HomeMachine` and `ObjectMachine`. Each node has the real `EffectHandler`, `Overlay`,
`Coordinator`, `Committer`, `RowResolver` and recovery. Calls to several shards run on simulated threads of their own, so a node can die with
half of a round staged. Nodes' maps hear of a split up to 6 s late. Every run of a function has its own seed, so rivals write different keys.

It still leaves out Raft, files and tickets' expiry, deletes other than of locks, revivals, the order of a key's queue, and the admission of
calls that queue at a key. Stale rows are swept by a few lines of the simulator's, through the real resolver.

## How to judge a run

| Option | Why not, or why |
|---|---|
| Take the moment of a commit from its Decide entry, and replay | It believes the protocol that it should check, and needs a rule for each path |
| Search for a serial order | Exponential, and one schedule has over 10,000 commits |
| **Bound each commit's moment, and propagate** | Chosen. Linear, and it knows nothing of rounds |

After each entry, the simulator reads the keys' heads out of the table. Each version must then be claimed by exactly one plain put or listed
write, with the content that the function's diary implies. A commit's moment is no later than its first version. It is no earlier than the
start of any read that missed it. Versions of one key, and reads under a lock, order the commits. One pass in topological order then finds either
a moment for each or a contradiction.

Adjacent blind appends are allowed to commute. They take their places when they are applied and not when they are decided, so two calls can
have opposite orders in two logs. That came from reading the code, and is now in the manual.

Clients come at one in four of the Plan and Decide entries. I did not measure how much worse clients at random times would do.

## The six shortcuts

Each is made in test code, by tampering with a table or with an answer. The seed is the first that failed when this was written.

| Shortcut | Seed | What was reported |
|---|---|---|
| Readers ignore rows | 0 | Visible before a read began that missed it |
| Plain puts ignore rows | 24 | The same, or a lost update |
| Shards forget applied rounds | 0 | A write is not listed |
| A reader keeps what it saw when the round has finished | 3 | Visible before a read began that missed it |
| Only written keys are checked | 9 | Commits precede each other in a circle |
| Reads are checked without leaving a row | 281 | A plain put is visible before a read that precedes it |

## What it found

No wrong answer, also in a wider search of 18,000 storms from seed 10,000. It found two faults of recovery, and both are mended.

- **A committed invocation could stay pending for ever** (one storm of the first 3,500). Recovery went on only at a review at which all of a round's
  shards had answered a probe. An answer lasts for a second, and the next probe is unanswered at the review that starts it. Three shards at 400 ms
  a review, each one review out of phase, never coincided. A node reviews every 200 ms, so it needs a round of about six shards. Now each
  shard has to answer once.
- **Healthy shards were probed every second throughout an outage.** My first guess was the round's other shards. Probing only the silent one
  changed nothing: 31 calls against a limit of 24, before and after. Those probes were the home asking itself whether it was down, because its
  log stands still once its only invocation is too old to have its age recorded.

## What had to change in the old checks

- **Isolation.** With 24 shared keys, 4 of 55 long outages had one call in about a hundred that took over 5 s, though it needed no dead shard. Calls now
  wait for each other and run again, which they did not before. Five of the eleven late calls that I looked at were sent in the last second of the outage, and so met
  what had waited for it. With keys of their own, every seed keeps the old limit of 99%. With shared keys it is judged over all seeds: 12,207 of 12,223.
- **"What has written is finished"** is now implied: a version whose invocation did not succeed has no owner. My first replacement demanded that nothing time
  out after silences of a home whose holders are heard. That was never promised, and 33 of 299 did. They wrote nothing.
- **Cost.** A storm takes about 30 ms of CPU, and a long outage or a run of machines 300 to 600 ms. So the usual run has fewer seeds than before. The
  machines' faults have their own random stream now, so that the rare seeds which expose two sabotages of the witnesses do not depend on invocations. One went stale within the hour
  all the same, which cost 190 s of CPU until it was replaced.
