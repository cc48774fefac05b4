# A run's writes go into an overlay

> Decision, [continuations](areas/continuations.md).

## The problem

A write was public before anybody knew whether its function could finish. On three nodes with no fault, 24 calls that each read a number
and put the next left 1 or 2, and three programs that renamed one file left three copies in 39 rounds of 40. Replay, dry runs, held writes
and about 1,000 lines that guessed which names were locks all tried to make up for that.

## Where it lives

| Option | Why not, or why |
|---|---|
| Inside the continuation, beside the open files | It would spill and travel for nothing. But a large output would make the continuation large, and a write would stop being an effect |
| In the attempt, with a second one for `driftwood run` | Two sets of rules for what is checked |
| **One class without I/O in `continuation`, which the attempt and `LocalRunner` both use** | Chosen. The 73 cases of programs that race need no cluster, and test the rules that a node applies |

## What is checked

Everything that a function learns of a key is a look-up, a condition's result and a write's numbers included. So there is one rule: a key that
was looked up and written must still be as it was **first** found. A run that has made any name exclusively has all of its look-ups checked.

- **Look-ups are not repeatable.** A snapshot for each key would have saved a few reruns, but a function that waits for an object to appear would wait for ever.
- **A run that writes nothing is checked by looking again,** with no row and no round. Versions only rise, so if all are unchanged, there was a moment when they all held.
  Queries under SQLite's lock therefore do not conflict with each other.
- **A failure under a lock is checked too.** Otherwise a program that read two files on either side of another's commit could fail for a state that never existed.
- **The n-th write of a key is told the key's next version plus n - 1,** and the one folded write takes the last of those numbers.

## Wrong guesses

- I first kept the delay of `O_EXCL`, so that `mkstemp`, write and `rename` stayed one entry. But a program that renames its lock, as Git does, then never
  counted as having one, and copied a stale read. Creating at once deleted a state from every file. It costs such programs a round in place of one entry.
- I meant to keep every version that a run had written, since an unlinked file or a view may still read one. SQLite writes its whole database for each transaction, so that
  would have carried up to 64 MiB. The guest now says with each write whether what it replaces can still be read. That flag first depended on which views were present,
  which differs after a move, so a restored call would have asked for another effect. It now depends only on whether the run has mapped anything since it wrote.
- I did not count a listing as a look-up. It shows sizes and versions, so 24 calls that each listed a key and wrote it one byte longer left 4 bytes. A run now keeps 16 bytes for each
  entry that it has listed, and a key in a listed range is looked up and compared when it is first written.
- A key's version does fall, to 0, when its shard forgets a tombstone. Look-ups are ordered by the next version, which does not.

## What it costs

A write of over 64 KiB is uploaded once the overlay holds 1 MiB, and reading it back is a pull. Small writes cannot be uploaded without becoming files, so a function with over
2 MiB of them stops moving. They are paid for from the functions' budget, at four bytes for one, and are never spilled.
A name that came and went within one run leaves no tombstone unless it was a lock, so a later write can get the version that it was told.

## Result

On three nodes: 24 increments leave 24, 20 rounds of contested renames leave one copy each, 30 calls of 200 writes all succeed, and a slow thumbnail of a
replaced photo shows the new one 5 times of 5.
