# Forks that each fit in memory deadlocked

> Bug, [continuations](areas/continuations.md).

## How it showed

On nodes of 1 GiB, a function with eight tasks of 4 MiB took under a second alone. Of eight calls at once, seven failed as `timed_out`.

## Cause

A parent kept its tasks' results under plain leases. `Lodgings` took those for memory that would come free, and so evicted nobody,
while the parents waited for their tasks and the tasks for the parents' memory. A read's buffer, held while its function
waited to be restored, was overlooked in the same way.

## Fix

- The results and the encoded copy are charged to the parent's `Lodger`, and a parent counts as a waiter for as long as its fork
  lasts. So the usual rule applies: the oldest evicts the youngest. A fork is evicted whole, except by one of its own tasks, which
  evicts a later one.
- When the parent resumes, it takes that charge over for its own copy of the results. Before, they were in no budget at that moment.
- A read's buffer counts as part of what its waiter holds.
- `evictFor` read the budget's use twice, and could count a wish that had just been granted twice. Either can evict a function
  needlessly. `BigHeapTest` saw one such eviction during this work, whose cause was not proved. It now decides from the waiters alone.

## Test

`LodgingsTest` has the three orders of waiting, through methods that the fix adds. `BigHeapTest.forksWhoseResultsTogetherExceedTheBudgetAllFinish`
is the first reproduction, with five calls on one node, and fails without the fix. The eight calls of the first reproduction now all succeed: within 4 s in one run, and 11 s in another.

## Cost

An evicted fork loses its tasks' work, and its home starts it again after 1.5 s. Results now leave 15% of the budget to small functions, as
heaps do. A result that waits for its parent [is charged too](447-results-of-tasks-were-in-no-budget.md).

## What was tried against it

A second reader went through the order of eviction and the handing over of results, and found nothing. No further load was run.
