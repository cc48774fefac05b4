# The gateways of a hot object share what its holders can take

> Bug, [load](areas/load.md).

## The problem

A surge that can run only on its three holders [queued 2 s among 12 modelled gateways, and 11 s among 100](3623-gateways-shared-a-full-cluster-unevenly.md). Each gateway admitted its own cores' worth before any call was overdue.
No key is locked there, so the cause was in admission.

## The options

The longest mean wait of a half second, from 5 s after the surge begins. The test allows 0.45 and 0.8 s.

| Rule for a hot flow | 12 gateways | 100 | Why not |
|---|---|---|---|
| No more than ended in the last 250 ms, once a call has waited | 0.45 | 2.1 | The first calls alone are a queue of 7 s. And cold nodes would take one call at a time |
| A small first window | Not run | | It would refuse ten sizes of one photo on an idle cluster |
| Its share of three holders' bound, and whatever has ended quickly | 0.49 | 0.85 | One call at each gateway is already too many |
| The same, less what has ended slowly | 0.29 to 0.53 | 0.45 to 0.88 | A surge that does spread swung by more than twice |
| Its share, in which a slow call counts for a moment after its end. No limit once more ends than the holders could run | 0.23 | 0.68 | It refused up to 38% of a surge that could spread, and that fitted |
| The same, and a share grows while calls end quickly | 0.23 | 1.25 | A few gateways took the others' shares, and passed that for spreading |
| The same, but only a node whose own cores queue believes that | 0.23 | 0.69 | It was in for a few minutes. On 24 machines a surge's commits took 119 ms, which by arithmetic would have passed for a queue at the holders |
| **A share that grows while calls end quickly, and only for an object too large for `store.cache`** | **0.23** | **0.60** | |

A gateway knows its share from `ObjectHeat`: the rate that holders report, over its own, and at most the number of members. With three gateways or fewer nothing changes. The model was given the true number of gateways, where a node has that estimate.
The weight of an ended call, 0.75, was chosen on the same two cases, under the fifth rule: 0.5 gave 0.83 s, and 1 swung. An object that can be copied meets no new rule. A light load is admitted before this rule is asked. It was not measured on real nodes.
