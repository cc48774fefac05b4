# A node whose cores are full shares its rounds of witnesses

> Decision, [replication](areas/replication.md).

## The problem

All batching followed how long messages wait for a thread. Guests yield to the platform's threads, so that wait stays short however many functions queue, and a saturated node of the
reference mix batched nothing: each commit made its own two rounds and two appends. Those were 8 of a call's 14 requests.

## The rule

Batching now also follows the wait for a core. A round may begin half that wait after the last, and at most 50 ms, and the second follower gets batches.

A longer gap for every commit was simpler, and in a trial of 40 ms it left 2.6 and 3.3 requests to witnesses. But it would put that gap into every step of a hot key's chain, of a commit of several steps, and of a client's
uploads in a row. So the machine says which commands may wait, and only the ending of an invocation that holds no key's turn does. Any other promise starts the round at once, and takes the waiting ones along.
The spare follower's patience grows by the gap. In the trial it did not, so the spare was called on and asked its own witnesses.

I first let acceptances wait too, and took the wait that peers are told. That includes the surcharge of a node that has just started, so an idle cold node batched.

Nothing counts sooner than it did. The simulator's machines now make two promises in three with a gap, and `BusyNodesTest` runs real groups with one.

## A move costs CPU too

With four nodes, three calls in four begin beside their bytes, and yet three in four moved, for a queue that was a few milliseconds shorter. Placement priced a move at 0.3 ms on the wire. It takes about 3 ms of CPU by the profile,
and in a queue of n that delays others by (n + 1)² times as much. A leg whose bytes are here is now charged that, up to half its wait. In a large cluster few legs begin beside their bytes, so it gains little.

## Each change

The lab is that of [1860](1860-where-a-calls-time-is-left.md), with 24 clients. Each row includes those above it, and the rows took turns three times. The first turn was still warming up.

| | Platform over guest CPU | Requests | To witnesses | Appends | Ships | Switches |
|---|---|---|---|---|---|---|
| Before | 0.62, 0.53, 0.52 | 14.8, 14.5, 13.7 | 5.4 | 2.6 | 1.2 | 177 |
| Endings share rounds | 0.51, 0.47, 0.51 | 10.1, 10.1, 10.2 | 2.1 | 2.1 | 1.2 | 141 |
| Followers get batches | 0.49, 0.41, 0.42 | 9.7, 9.0, 9.6 | 2.0 | 1.8 | 1.15 | 135 |
| A move's CPU is counted | **0.55,** 0.38, 0.41 | 10.2, 8.1, 9.1 | 2.0 | 1.8 | 0.7 | 135 |

The last change doubled the inquiries, since fewer receipts brought quotes. A leg with its bytes now asks nobody whose last word rules a move out.

These nodes took 20 calls a second each. Rounds are bounded by time, so by estimate a node with 67 and three witnesses to a round makes 0.9 such requests a call, where it made up to 6.

## Cost

On a saturated node an ending takes up to 0.1 s longer, and a write that finds it in flight in the same shard waits for it. A write is on two disks for up to 0.4 s, as it already was when messages lagged.

## Afterwards

An hour's other changes later, and on a busier machine, the same lab gave ratios of 0.46, 0.39 and 0.40, with 10.7, 9.4 and 9.0 requests and 160, 149 and 144 switches. That is 14.4 to 18.6 ms without the compilers, so **12 ms, 8 requests and 80 switches are all missed** on nodes of one core.
In the mix of phones, one window had about 27 ms, 16 requests and 250 switches, at only 8 calls a second for each node.

The worst window had 1.22 entries a call, since calls that outlast half a second are accepted by themselves. Nobody waits for such an acceptance, so it now shares a round too. That was not timed.
