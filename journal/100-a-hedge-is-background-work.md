# A hedge is background work

> Decision, [load](areas/load.md). Should a slow attempt get a rival? Only when the cluster is not busy. It saves few calls.

**Problem.** [Entry 36](36-a-second-attempt-before-home-asks.md) started a second attempt only for one that was silent. An attempt that waits for a stalled disk is not silent, so
it waited for as long as the stall lasted.

Six nodes of one core served 43 calls a second, and one of them was impaired three times in 24 s. The table has the calls that were not on time, of about 1,070, on each of three
machines. The last row is without a fault, at 95% of goodput, of about 1,750 calls.

| | No second attempt | For silence, at 750 ms | For any call that is slow, at 400 ms plus its usual computing |
|---|---|---|---|
| Its disk stalls for 3 s | 2, 1, 0 | 0, 1, 0 | 0, 0, 0 |
| It gets a fifth of a core for 3 s | 6, 1, 1 | 0, 4, 6 | 2, 0, 2 |
| It is paused for 1 s | 8, 17, 5 | 6, 13, 6 | 6, 33, 11 |
| No fault, and nearly full | 0, 0, 0 | 0, 0, 0 | 29, 1, 0 |

We expected more. Placement already avoids an impaired node within a few calls, so a hedge has only those few to save. It did save the ones behind a stalled disk, which otherwise took the
whole 3 s. But where calls were slow because they queued, it made things worse, even though its budget was only 4% of the CPU time.

**The choice.** There is one mechanism, for slow and for lost attempts alike. It waits 600 ms, and must pass admission as background work, so a busy cluster starts no hedges. It is
paid for from the account that `HeadStarts` kept, which is now `SpeculationBudget`. The send is accepted first, because a hedge that a busy disk refused would otherwise withdraw a
call whose first attempt was doing well. The rule for silence was removed by "store, invocation, node: one disk scheduler, hedging, slow start, and health that knows isolation".

Two more rules came from failures. A hedge shares no work, since it had followed its own first attempt and so waited for it. And a refusal for overload empties the account, because a
disk that is full of booked reads shows admission no queue. The table above is from before all of these changes, and was not run again.

**The cost.** Home does not count a hedge, so `attempts` in a record leaves it out. A lost attempt that gets no hedge waits for home's recovery, as it did before entry 36.
