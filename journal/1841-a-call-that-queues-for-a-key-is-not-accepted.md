# A call that queues for a key is not accepted

> Decision, [invocations](areas/invocations.md).

## The problem

On saturated cores, [0.4% to 1.8% of accepted calls failed](1761-nobody-queues-while-holding-a-turn.md) in the queue of a key. A waiting call was accepted once the key's leader forecast its turn within 7 s, and
it fails at 22 s, so the forecast was wrong by three times. Reading showed a second way in: a call that had moved, and then lost its key, had itself accepted only to fetch its arguments from its home.

## The options

| Option | Verdict |
|---|---|
| A better forecast | Three had been tried. The pace depends on the cores, on faults, and on how many turns each caller needs |
| A bound on each gateway's accepted calls, by their flow's pace | Calls for other keys raise that pace, and the bounds of many gateways add up at one key |
| **Accept a call only once it has its turns, and refuse it after 3 s** | Chosen. It is the rule for calls that wait for cores or memory. A key then lets in calls only as fast as it grants turns |

The forecast is deleted. A call that runs again now gets its arguments from its gateway, which goes on deferring it.

## What it costs

A call whose turn would have come between 3 and 7 s is now refused, and has to be sent again.

## Result

In the simulator, eight bursts of 400 calls that each update the same three keys had 528 calls accepted, and none failed for lack of time. A call that is accepted before it reaches its key can still fail, so the known issue stays, narrowed.

With the arguments fetched from the gateway, but before the simulated nodes deferred their waiting calls as real ones do, the outage with seed 77001218 had one late call of 59. With both it has none. That is a shift of its schedule, and no cure:
one of 5,874 such calls is still late, sent just before a shard returned.

On real nodes it helps only so far. All three runs had seven nodes, on a host with a load average of over 100.

| Run | Cores | Accepted calls that the platform failed |
|---|---|---|
| An outside check's kills | 4, and 86% busy | 0 of 1,291 |
| The same, broken off before it was judged | 2 | 35 of about 330 |
| `./driftwood chaos --seed 10201` | 4, saturated | **976 of 6,815.** It broke ANSWER, ISOLATED, EXPLICIT, BOUNDED and PROGRESS |

Over half of the last row's failed as `conflict`. The one that we read appended to two logs in turn, and such a call is accepted while it holds its first key. Before this change a contested function's holders were held back too.
Doing so again was not tried: the oldest call gets the turn, so it might always be refused just as it does.

**It may be worse than before.** With this change and the limiter's both undone, the same campaign failed 601 of about 7,900 accepted calls, where it had failed 1,091 of about 7,500. Each ran once, and their faults differed.
