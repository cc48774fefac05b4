# What a small invocation costs

> Decision, [invocations](areas/invocations.md). Where does a small invocation's CPU go? Half to consensus, and the rest everywhere.

## The problem

6,000 calls a second on 24 cores leave 4 ms for each. A checksum of 1 MiB took 25 to 30 ms and over 100 context switches,
on four nodes that shared four cores of a very busy machine. The function itself was 3 to 5% of that. Compiling was a
fifth, consensus about half, and the rest had no frame above 3%. So we looked for steps to do without.

## What went

| Step | Share before | Instead |
|---|---|---|
| Waking the event loop for each message, and a timer for each call | 5.7% in the transport's thread | The sender writes to the socket, and one tick ends all late calls. That thread is 3.8% |
| Comparing every page at every effect, for the trace and for a price that was not needed | 2.4% | Placement asks only if the function might move. The trace glances at the start of each page |
| A new sandbox whenever more than two a core were waiting | 0.6% to unmap, and page faults | Spares are kept for a second, within an eighth of the heap's size |
| Shipping a 1 ms function from a saturated node to another | Part of 4.4% spent comparing pages | It moves only to a queue that is far shorter |
| Opening a cached copy for each 256 KiB | Not measured | A range is read at one go |

At first a hop that did not move showed no size at all. `BigHeapTest` caught that, and was right: it is how one sees why a
function stayed.

## Entries cost more than commands

With these gone, and with reads going straight into the guest, Ratis's threads took about the same CPU
whatever the rate: each group committed as often as its gap allowed. Four nodes of one core each, one run of 8 s each:

| Longest gap | Checksums a second | ms each | Identical thumbnails a second | ms each |
|---|---|---|---|---|
| 25 ms | 816 | 4.8 | 1,380 | 2.8 |
| 75 ms | 1,079 | 3.7 | 1,268 | 2.8 |

So the gap grows to 75 ms, but only above 90% of the node's CPU, where the time would be spent in some queue anyway. It
did nothing for the thumbnails, which wait for three commits each.

## What is left

In the reference lab an identical thumbnail costs 4.0 to 5.0 ms, down from 6.8, in single runs that also differ by other
changes. The two compute nodes hold no replicas and do half the work of the others, so the storage nodes fill first.

The profile is flat. For an identical thumbnail: applying its three commands on three replicas is 16%, the rest of Ratis
about 25%, messages 12%, HTTP 8%, restoring and resetting the guest 7%, and collecting garbage 7%. Dispatch and
allocation stubs are scattered over all of those, since small nodes run without the optimising compiler.
