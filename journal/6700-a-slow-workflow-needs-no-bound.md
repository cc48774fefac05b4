# A slow workflow still replaced a newer output

> Bug, [invocations](areas/invocations.md).

## How it showed

[5131](5131-a-slow-workflow-replaced-a-newer-output.md) left four ways open: the input was not among the first 32, was only listed, or was read by a child that failed, or the newer writer had listed or read over 256 objects. Its author also suspected, by reading, that a child is rejected at a sibling's output when another sibling has changed what their parent read. All five were reproduced on real nodes.

## Cause

Both sides kept a bounded list, and what was on neither counted for the write.

## Fix

Whatever has no room now counts against the write, and a second look clears it.

- **Home keeps every finding** of every step in a row of its own, with its time: versions, digests of pages, and what renditions depended on. The step's own entry writes it. The rows are read only when a shard holds a write back.
- **A summary travels** with steps and writes, as before. It covers what it cannot name by at most eight prefixes, each with a time.
- **An output remembers** the same of its writers, and for what it drops a time alone.
- **The step is rejected** if a writer may have seen one of its inputs in a later state, and that input has changed.

Times are the `RankClock`'s, so no wall clock takes part. They only excuse: a writer that had read everything before an input was found cannot be ahead of it. A workflow's own members count only by version, and not against what a child has from its parent.

## What else was considered

| Option | Why not |
|---|---|
| Reject whenever the lists cannot decide and an input has changed | A nightly index of a busy folder would never replace yesterday's |
| No findings, and the later start wins | An earlier starter may read later. Going by the last read rejects the newest of two overlapping runs, though nothing has changed |
| The findings in the saved state | A child's last step and a failed one save none, and each child would read its parent's |
| One time for all that an output cannot list | Two workflows that empty their own folders and share a counter would reject each other |

## Tests

`WorkflowsTest`: twelve pairs of a slow and a quick writer, and four tests of writes that must get through. `WorkflowFindingsTest` has the rows and what does not fit.

## Cost

Each output of a function has 7 more bytes in its write and its version. A step that reads leaves a row, which is charged to its key and replaced if it asks the same again. The outputs of a workflow that has listed, or read over 32 objects, cost each later overwrite by a function one refused entry, as those of a call that lists do.

Some steps are now rejected that did no harm: where a rival read under the same prefix later and the input has changed, even by the workflow's own write. What does not fit counts as changed, which is beyond about 6,000 objects in a step or 30,000 in a workflow.

## What the first version got wrong

A review ran one workflow that looked at 200 objects in each step and saved its progress. Its own earlier write was a suspect, so each step fetched all findings, and was rejected once those passed 2 MiB. The root now never suspects its own workflow, and findings that are too many reject only for another's write. A child that has read much and rewrites an output still asks at each step.

## Left

An output that the step looks at is taken to be updated, so the writers that it has forgotten, 256 inputs or 32 prefixes ago, do not count. Otherwise a shared counter would reject every workflow whose listing has changed. Two members that both list are not protected from each other.
