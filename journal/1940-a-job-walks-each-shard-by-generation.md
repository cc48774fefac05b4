# A job walks each shard, and a generation says what was there before

> Decision, [invocations](areas/invocations.md).

## The problem

A site that adds a size has to make it for everything that it has stored. A client had to list the prefix, which asks every shard for
each page (an estimated 270 million requests for 90 million keys), keep its own cursor, and send the calls as a visitor would.

The outbox already delivers an event exactly once. What was missing is a source of events for objects that exist, and a rule for
"existed when the job started". Without that rule, a job that writes `KEY.small.jpg` beside `KEY` feeds itself for ever.

## What counts as "there before"

| Option | Why not, or why |
|---|---|
| The version's time is before the job's | Times are writers' wall clocks. A node that is a second slow makes the job meet its own outputs, and one that is fast hides a photo |
| The version's number is below a mark | Numbers belong to a key, not to a shard. A new key starts at 1 |
| A RocksDB snapshot | It is not replicated, and does not survive a restart, a move or a split |
| Queue every event at the start | Not atomic, so it has the same problem, and 90 million rows are written and deleted |
| Save the job, then mark each shard, then let it run | Correct, but it needs a "starting" state that somebody must finish after a crash |
| **Raise every shard to a generation, then save the job** | Chosen. A failed start leaves only a higher number. An object pays up to 6 bytes, and only once a job has run |

An overwrite keeps the generation in which the key was created, so a photo that is edited during the job is still covered once. The price
is that a job cannot start while a shard is down, and that each write reads one more small row.

## A trigger that covers what exists

My first guess was "make the trigger, then start a job". It has three faults. An upload between the two is acted on twice. A write whose
writer had not heard of the trigger can commit arbitrarily late, behind the job's cursor, and is acted on by neither. And two queues have no
order, so the job's thumbnail can land after the trigger's delete.

So the walk belongs to the trigger's own queue. The command that begins it raises the shard's generation and makes the shard match writes
itself from then on. Writers name the trigger only after every shard has begun. `WalksTest` has writers that never hear of it.

## Forgetting a walk

A trigger's queue is purged when the catalog's mirrors lack it, which may also mean that it is merely new. That is harmless for events of
writes that overlap the `PUT`. For a walk it would reset the cursor, and repeat invocations. So a walk is forgotten only when the
primary lacks it, and older leases have run out.
