# A call that had found a key missing overwrote a confirmed write to it

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core, with no fault. Call A made a key in a commit of many keys. Call B found it missing while A's round was open, looked again after A had succeeded, and wrote a default.
B was not run again, and A's content was gone.

**Cause.** `ReadSet` ordered two states of a key by their next versions, which "never fall". But that of a missing key is its shard's floor, which rises when any deletion is forgotten, and a staged write keeps the lower number that it was told.
So "missing, next 131" passed for newer than "version 1". The run went on with the former, and the commit checked the latter.

**Fix.** A run that has seen two states of a key passes no check of it, whichever is older. Its own look-ups are ordered by when it made them. Numbers order only what its tasks found, and only where they can.

Having the store keep the promise would change what a logged command does, and would not cover a key that is made, deleted and forgotten between two looks.

**Test.** `SightingsTest` takes every stretch of one such history. 38 of its 45 cases fail without the fix.

**Cost.** None is known. Such a run was usually repeated anyway.
