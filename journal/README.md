# The journal

One file for each key decision or bug: the problem, the options with their numbers, what failed, and the choice with its cost. They
were written at the time and are numbered in that order, so an early figure may have been overtaken. [The documents](../docs/architecture.md)
say how things are now. Entries before 1500 use the [old names](1500-names-and-modules.md) of classes.

If you read only five, read [the starting design](00-the-starting-design.md), [what a continuation is](08-a-continuation-is-a-repeatable-call.md),
[how an invocation commits](1520-an-invocation-commits-all-or-nothing.md), [where a function resumes](32-a-cost-model-against-a-feedback-rule.md) and
[what the fault campaigns found](33-what-the-campaigns-found.md).

Each area has a page that tells its story, and then lists all its decisions and bugs. `scripts/journal_index.py` makes those lists from the line under each entry's title.

- [Functions and continuations](areas/continuations.md)
- [Pictures, clips and sound](areas/media.md)
- [Invocations, triggers and jobs](areas/invocations.md)
- [Placement, overload and churn](areas/load.md)
- [The object store](areas/store.md)
- [Replication and membership](areas/replication.md)
- [Clients, the network and the JVM](areas/clients.md)
- [Testing and measuring](areas/testing.md)

There is no entry 34, which was merged into 32. Other missing numbers were never used.
