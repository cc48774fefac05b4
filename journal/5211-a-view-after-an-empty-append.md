# A view was lost if its object had been given an empty append

> Bug, [continuations](areas/continuations.md).

An outside test of the runtime found it. A call appended no bytes to an object, mapped it, replaced it and forked. It failed after 25 s as `timed_out`.

A run keeps a version of its own that it may have mapped. It took "no bytes written" for "nothing written", so a task could not fetch the view again. It now notes that it has written at all. Saved continuations have no such note, and need none, since a step begins with nothing written.

`EffectSuspenderTest` shows it.
