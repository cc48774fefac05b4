# A few full nodes among many

This is open. It breaks the first promise.

## The problem

Among [600 cold nodes](42-six-hundred-nodes.md), at least 724 accepted invocations had no outcome after 30 s, and no node was
down. The logs show where it began. 75,129 attempts stopped because a look-up was not answered, and 97% of those were for
three objects, 71% for one. We infer that their holders were full, and could not commit for the invocations whose homes or
outputs were there too.

Nobody shed that work. A gateway is paced by the *mean* wait at the peers that it calls
([52](52-pace-by-the-wait-for-a-thread.md)), which a few nodes among hundreds hardly move. A call that times out reports no
wait at all. And a node has no defence of its own, since votes and appends stand in the same queue as look-ups.

## On one host

Start 15 nodes in 5 racks, and send them `driftwood load run --objects 500 --steps 100x10,400x20,400x20,400x10`. After the first
step, use `taskset` to move the three holders of `load/noise-1-0` to one core, beside six busy loops. One run of each, on a host that
was busy besides, with other holders each time. Waits are the client's, from its first send.

| | On time | Failed at the time limit | Refused | Worst p99, s | Longest wait, s |
|---|---|---|---|---|---|
| As it is | 41% to 52% | 1,076 | 2,537 | 42 | 59 |
| A node whose calls wait 100 ms for a thread refuses look-ups and continuations, on its event loop | 41% to 57% | 1,064 | 1,399 | 21 | 36 |
| And the refusal reports that wait | 0.5% to 10% | 74 | 2,081 | 19 | 22 |

The last row keeps the promise, and serves almost nobody on time. Most of its refusals were 503s, and its median wait was near
3 s, so we suspect that the function's name lived on those nodes, and that its look-up was refused with the rest.

Three runs cannot rank these, so nothing was kept. The code is in "cluster: a node that is far behind refuses look-ups and
continuations at its door", and the next commit takes it back.

## What to try next

- Refuse at the door, but not the system's own look-ups, nor those of outcomes.
- Keep a wait for each peer, and pace a flow by the peers that it needs.
- Run consensus messages ahead of all others.
- A send that started early is not accepted yet. If its first look-up is refused, its gateway could refuse it too.
