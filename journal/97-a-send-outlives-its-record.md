# A send can outlive its record

> Decision, [invocations](areas/invocations.md). What stops a late repeat once its record has expired? Home denies any stamp as low as one that it has forgotten.

## The problem

An invocation's record is what makes a repeat of its acceptance harmless. That was never in doubt while records lasted a day. Then
`invocation.keep_records` allowed 10 s, and [one entry](80-one-entry-for-the-common-call.md) put a function's write into the acceptance itself.
A review found three schedules that write twice. `SendTest` has them, and each failed.

1. A copy of the command lies in a socket, and reaches home after the record has expired.
2. The gateway loses home's reply, is paused, and proposes again when it wakes.
3. A send is held up at one gateway. Its client sends it again to another, and that run is forgotten before the first gateway proposes.

## The options

| Option | Why not |
|---|---|
| A longer minimum | It moves the pause that breaks it, and pauses have no bound |
| Keep the ids after their records | That is most of what a short retention is meant to free |
| Each acceptance carries home's period, as the gateway last saw it | It needs no clock, but a gateway's first call to each home costs a second entry. With 600 nodes that is over a million entries |
| The leader refuses a send that is old by its own wall clock | One wrong clock then refuses all the calls of a shard, or of a gateway |

## The choice

Each send has a stamp, which is its gateway's time. Home keeps one number, the highest stamp that it has forgotten, and denies any new
id whose stamp is no higher. A repeat has the stamp that was forgotten, so it is denied whatever any clock says. This is the at-most-once
rule of Liskov, Shrira and Wroclawski.

Their rule lets a wrong clock turn good messages away, and one record from a clock that was a year ahead would close its home for a year. So
home returns its number, and a send that is under 10 s old by its gateway's monotonic clock is proposed again with a higher stamp. No home
can have forgotten a send that young. An older one gets 504.

A wrong clock therefore costs one more entry for each call, and a right one costs nothing. The third schedule does need the two gateways' clocks to put
the sends in order. A client that itself resends after the retention still gets a new invocation, as the setting says.

## What else the review found

- **Reviving the map's group could undo a revocation.** A node that restarted believed the revived primary alone, though the mirrors had the
  change, and its next change to that segment overwrote theirs. Nodes now read the mirrors first.
- **Empty and shared writes passed every check of the disk reserve,** because an invocation's writes may use it and these need no file.
- **A cancelled parent ran all of its fork's tasks,** since only a function that computes looks at that flag.
