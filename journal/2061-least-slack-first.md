# The cores go to the call with the least slack

> Decision, [load](areas/load.md).

## The problem

In the mix of phones, 2% to 3% of calls were late well below the rate at which any was refused ([1826](1826-the-real-shape.md)). These are mean ms from a trace of one node of six cores at 52 calls a second:

| | Admission | Queue for a core | Running |
|---|---|---|---|
| All 805 calls | 53 | 217 | 105 |
| Previews | 2 | 89 | 263 |
| The 6 late JPEGs | 361 | 832 | 25 |
| The 6 late HEICs | 373 | 429 | 271 |

- The virtual clock of [1840](1840-a-surge-waits-behind-everybody-else.md) took `thumbnail` for a surge, so all other functions passed it.
- A call's second began after its wait for admission.
- HEICs and JPEGs had one forecast, though one costs eight times the other.
- Long calls started no sooner than short ones, and then shared their core with any call that was a little older.
- On three saturated nodes a commit took 42 to 50 ms, against 7 at low load, whatever the threads' priorities. That is the shared round of [1861](1861-busy-cores-share-rounds.md).

## Each change

A run here has too few calls for a 99th percentile, so the rules were compared in a model with those costs, three holders, pulls and uneven nodes. It has no admission. Each figure is the 99th percentile in ms, as a mean of three seeds.

| | 24 nodes of 8 cores, 96% busy | The same, 99% | 4 of 6, 90% | The same, 94% | 12 of 2, 85% |
|---|---|---|---|---|---|
| Before | 701 | 1,039 | 760 | 998 | 759 |
| Only: a function's queue is harmless up to 500 ms | 694 | 831 | 740 | 786 | 762 |
| Only: forecasts by extension | 676 | 846 | 715 | 1,141 | 797 |
| Only: least slack first | 666 | 837 | 762 | 828 | 790 |
| All three | 661 | 766 | 743 | 819 | 754 |
| **And cores are not shared** | 620 | 775 | 678 | 716 | 698 |
| And long calls get twice their lead | 628 | 843 | 715 | 869 | 773 |

The code has 400 ms for the harmless queue, and keeps 100 for hot objects and background work. It still shares a core after 500 ms, or for a call that is due 400 ms sooner.
It also counts the wait for admission, and an ending in the last 300 ms of its second waits for no company. Neither of those was measured by itself.

On the real node, overloaded with 50 calls a second, all of them together took the 99th percentile from 1,244 and 1,203 ms to 992 and 1,000. The host's speed moved by a tenth between those runs, so their shares
on time, of 88% and 78% before and 75% and 81% after, say nothing.

## What this does not mend

My guess was that order and placement lost a fifth of the goodput. In the model even the old rules use 98% of the cores before the tail passes a second, so order is worth a few percent, and the rest is CPU.
In the history of the run on 24 machines, a thumbnail of 20 ms took a median of 204 ms at 5 calls a core. The model takes that as given, and it was not traced there.

## Cost

The median rises by 20 to 40 ms near capacity, since short calls give way. A flood of one function over many objects can make others wait 300 ms longer than it could.
