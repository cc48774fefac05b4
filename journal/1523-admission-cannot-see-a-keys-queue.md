# Admission cannot see a key's queue

> Decision, [load](areas/load.md). Superseded by [1841](1841-a-call-that-queues-for-a-key-is-not-accepted.md).

## The problem

`OverloadTest` floods three cold nodes of one carrier thread each with async calls from 1,200 clients, for 8 s. Each call appended to the same ten logs with `dw_append`,
which tells the version and size. Those must be true, so the calls now commit one after another, at 2 to 6 a second on a busy host. Waiters use no core, and
every signal of admission said that the nodes were idle. 333 accepted calls failed, nearly all as `conflict`.

## What was tried

Each row adds to those above it. The host's load average was about 90, and runs differ widely.

| Change | Succeeded and failed, in each run |
|---|---|
| Hold a waiter back, unaccepted, unless the pace of its queue shows a turn within 7 s (`KeyQueues`) | 16 and 236 |
| Also hold back the function's calls that have not reached the queue yet | 47 and 0; 61 and 0; 28 and 202 |
| A wait for a turn outlasts a change of leader, and a cancelled waiter leaves | 99 and 26; 44 and 0; 44 and 0 |
| The function stays contested for 7 s | 95 and 41; 55 and 102; 59 and 11; 36 and 59 |

The run with 202 failures showed a fault of its own. A swamped node handed over its leads, 88 waiters went ahead at once without a turn, and that looked like a very quick queue.

The last row is no better than the one before it, and may be worse. It was kept for what the run with 26 failures showed, where a second wave was accepted just after refusals had
emptied the queue. But that is not where most get in. On a cold node a call can take over a second to reach its first append, and is accepted after half a second, before any queue exists.
I first thought that closing this needed a bound on calls that have shown nothing, which would refuse bursts of long calls, and for a while changed the test to blind
appends. That was wrong: the test had found a real fault, and such calls need only be accepted later, not refused.

## The choice

A sudden burst is on probation: none of its calls is accepted by the clock for 2 s, by when a queue has shown. And a late waiter that is over 2 s old sheds its flow, since calls
that read and then write a key are accepted by the plan that they lose with. The two were measured only together.

| Each adds to those above | Succeeded and failed, at load averages of 190 to 300 |
|---|---|
| Both, with a first turn of 3 s | 17 and 0; 28 and 0; 15 and 0; 18 and 0 |
| Appends take places in a line, and the first turn lasts 1 s again | 35 and 40; 62 and 28; 18 and 0 |
| The same with 3 s | 60 and 187; 55 and 58; 47 and 0 |
| Turns are taken in order. Only a call's end counts towards the pace, since a place in a line comes at once, and holding one excuses no call | 6 and 0; 62 and 14; 15 and 0; three more runs without a failure |
| An attempt that arrives from another node is held back too | 7 and 0; 7 and 0; 12 and 0 |

That refuses far more than 9bf91d57 did, which appended to ten logs side by side. The test now floods with blind appends too:

| Commits at once on a node | Accepted, all of which succeeded | Seconds from the flood's end to the last outcome |
|---|---|---|
| A cost of 256 | 294; 362 | 4.7; 11.7 |
| A cost of 96 | 288; 338; 229 | 8.3; 8.3; 9.4 |

An idea that was not built: the SDK could let the compiler drop the telling when the result is unused, by a blind append and a pure call that asks for the numbers. That call
would need a new effect, since a function that may only write cannot look the key up.
