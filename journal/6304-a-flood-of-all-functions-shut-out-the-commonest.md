# A flood of all functions shut out the commonest

> Decision, [load](areas/load.md).

**The problem.** [On 240 machines](6000-the-main-job-at-full-size-before.md), 1.6 times the capacity left 0.94 of the best rate on time, since thumbnails were refused first.
A flow did not count the work of those that sent far more. So in a large flood the rarer functions, which are the dearer ones, filled the bound among themselves, and thumbnails kept an eighth of it.

**The rule.** Among flows that are no bystanders, each counts against another for no more than its fair share. Shares are equal in work for calls of up to 40 ms, and equal in calls beyond that.

This is `QueueingModel` with 60 nodes of 8 cores, the real forwarder, and the CPU times of the mix of phones. The figures are calls on time over capacity.

| Times the capacity | 1.05 | 1.6 | 2 | 10 |
|---|---|---|---|---|
| Before | 0.97 | 0.87 | 0.77 | 0.61 |
| Fair shares | 0.97 | 0.89 | 0.80 | 0.88 |

Two greedy functions of 10 and 40 ms now get equal CPU time, so that test is no longer expected to fail. It was not measured on real nodes.

**What stands in the way of 0.9.** At twice the capacity the three rarer functions still fit, so they are served in full and take three quarters of the cores. The cores are full and nearly all admitted calls are on time.
Refusing them too would break the promise that a surge leaves its neighbours untouched, unless admission remembered each flow's usual share.

| What failed | Result |
|---|---|
| Fair shares for bystanders and object requests too, with no total for hot objects | A hot bystander and reads of objects were refused, and fifty hot objects filled the bound 1.7 times |
| The wait for a core shrinks all competing flows' bounds alike | Dear calls yielded nearly as their test wants, but one of three floods got under 4% of the cores |

Bystanders may now use all the cores that a node has, where a constant allowed 0.7 of them. Beside a viral object, a gateway that was sent a third more than its share had refused 7% of its ordinary calls for two seconds. By reckoning that constant was the cause. No model test changed, and the gain was not measured.
