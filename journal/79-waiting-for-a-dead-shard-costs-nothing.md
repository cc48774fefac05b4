# Waiting for a dead shard costs nothing

> Decision, [invocations](areas/invocations.md). What happens to work whose shard is down for an hour? A circuit breaker refuses it early, and what has written is suspended on disk. Superseded by [1520](1520-an-invocation-commits-all-or-nothing.md).

## The problem

An invocation whose intent named a shard without a majority could neither finish nor fail, since only that shard can settle the
write. Its home gave it its time again every 27 s, and ran it in full every 10 s, ahead of new work. More were accepted all the
while. On six nodes with two killed, 655 such invocations made 13,763 attempts, and 100 of 100 calls that needed only healthy shards
were refused. Every replica also kept each of them on its heap, arguments included, and rewrote its age once a second.

The fresh 22 s were not tied to the shard's return either. If the shard came back 20 s into them, the invocation was failed 2 s later,
often with every write applied.

No campaign saw any of this, because no fault lasted 30 s.

## The choice

1. **A circuit breaker for each shard** (`ShardCircuitBreaker`), with one probe in flight. An attempt asks it before it opens an object
   and before it commits an intent. So almost no intent ever names a dead shard.
2. **Refuse if possible.** A function starts before it is accepted, and its first step goes through its gateway. "I am blocked" is
   one more kind of first step, and the gateway answers it with 503 instead of an acceptance.
3. **Otherwise tell home,** which starts no attempt until that shard answers.
4. **Suspend what has written.** The entry moves to rows that nobody scans or ages. When the probe is answered, it is resumed at the
   age of 8 s, which allows for the election and the probe, and leaves 14 s of the promised 30.
5. **A retry budget** in CPU time (`RetryBudget`).

This replaced the reprieve command and the probe that each invocation made for itself.

## What was weighed

| Option | Why not |
|---|---|
| Refuse a call whose *arguments* name an object on a dead shard | It would save the computing before the first write. But a function need not touch what its arguments name, and we promise not to refuse such a call |
| Put the breaker in `Router`, under S3 requests too | An S3 request holds no function and is never rerun, and its caller is better served by waiting out a short outage |
| Each blocked caller makes its own short probe, so that the breaker is never stale | The probe outlasts the 375 ms after which an early attempt is accepted, so at low load nothing would be refused |
| Probes with 1 s of patience | A shard that is only slow would count as down, and its invocations would be given new time for ever |
| Suspend an invocation that has written and is waiting to *read* | The first promise waits only for the home and for written shards. It has to fail |
| Suspend without limit | All of them fall due when the shard returns. A day's worth could not even be *failed* in 30 s |

These were decided by argument, and not built.

## Wrong guesses, which the simulator found

- **A retry was first charged the mean CPU time of one leg.** In one schedule of the first 785, a call that was sent just as the shard
  returned waited 5.1 s behind the resumed backlog. It is now charged what whole invocations of that function usually cost.
- **A suspension was first charged what the function had computed so far,** against 3 s for each home. After an outage of an hour,
  homes had suspended more than they could finish, and some failed after writing. It is now charged the whole expected cost, against 2 s.
- **A replay's commits were first charged 20 ms.** After a real outage of 20 minutes at 100 calls a second, on 12 nodes that shared 8 cores, 251 suspended
  invocations ran out of time once their shard was back. They write several keys each, and the returning nodes are cold. The charge is now 80 ms, which is a guess with slack.
- By reading: a function that writes a new key every few milliseconds always had an unanswered probe of its latest shard, and so could
  never be failed. A write is now probed only once it has stood for a second.
- A campaign found that two outages of a *home*, of 15 s and 9 s, added up on one invocation's clock. It had written, and was failed in the very second
  that its home returned. Setting its age back would be wrong, since a log also stalls on a slow disk, where the promised 30 s keep running. It
  now gets one last try of 4 s, which is about what failing it would have taken. **That did not cure it:** the same seed
  still failed one invocation of 13,848 so, with its write listed.

## What it costs

- A call whose first write is on a dead shard computes up to that write before it is refused, once for each gateway that it is sent to.
- In a long outage, calls that write a healthy shard and then a dead one fill the limit, and from then on fail after 22 s with their first
  write listed. In the simulator, where most functions write several keys, 2% of all accepted invocations ended so.
- A suspended invocation holds its home's mark down. Shards keep that home's remembered writes, and its later records do not expire,
  until the shard returns.
- A shard that has a majority and still answers nothing for 5 s is taken to have lost it, as before.
