# A run holds all of its turns before it commits

> Decision, [invocations](areas/invocations.md).

## The problem

With no fault, 16 callers that each raised the same three counters, in a random order, committed about once a second, and 13 of 64 failed as `conflict`.
Under an outside check's ordinary load, calls with told appends to two logs starved, although those logs got only 3 or 4 calls a second.

A first run took one turn at most, and none for a key that it had only read and written. So it could commit under a holder's feet, and reruns reserved their keys against that.
A reservation costs an entry and lasts 3 s. A first run then held one key while its commit waited for the reservation of another, whose holder was waiting for the first key.
And a rerun queued only for the keys that it had lost so far, one more for each trip through the queue.

## What was tried

In a simulation of 5 calls a second on 7 keys, the 99th percentile was 10.0 s. Contesting all checked keys made it 11.6, a short wait for a second turn 8.7, no turn on a first run 9.4, and
letting holders pass reservations 7.5. Each left some rival without a turn.

## The choice

Every checked write has its key's turn before the commit is sent. A run waits only for a key that sorts after all that it holds, and otherwise only tries. If it fails, it gives
all back and runs again, and takes the whole set in order. A loser thus sends no commit at all. Keys are reserved only after a loss in turn, which shows that a writer without turns is about.

On three nodes, 16 callers with three keys each, in a random order. All 64 calls succeeded in each run:

| | Of 3 keys | Of 7 keys |
|---|---|---|
| Read and put | 7.1 a second, 2.9 s at most | 8.0, 4.5 s |
| Told appends | 8.9, 3.0 s | 11.4, 4.3 s |

## What it costs

One more message to its leader for each key that was read and then written, up to eight. Rivals for several keys still commit one after another.
