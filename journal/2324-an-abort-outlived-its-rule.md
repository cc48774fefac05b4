# An abort outlived its lifecycle rule

> Bug, [store](areas/store.md).

The author of the lifecycle rules noted it. A leader that was held up between reading a rule and aborting an upload could abort it after the rule's removal had been confirmed. Deletes named the catalog's revision, and aborts did not.

A rule's abort is now a command of its own, which names that revision and meets the same fence. The old command keeps its effect, and is what clients' aborts use. `LifecycleTest.anAbortThatIsHeldUpDoesNotOutliveItsRule` shows it.
