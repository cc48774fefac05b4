# A script's options were dropped if they were a `Map`

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test of the clients, from reading. A write would have lost its `ifVersion`. A rendition's NaN was sent as null.

**Cause.** As in journal 2684.

**Fix.** Both throw a `TypeError`.

**Test.** `ScriptRenditionsTest.optionsThatWouldBeLostAreRefused`. **Cost.** None.
