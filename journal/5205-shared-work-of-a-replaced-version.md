# A call that shared work got the result for a replaced version

> Bug, [continuations](areas/continuations.md).

An outside test of fresh reads found it. The node of a leading call was paused for 6 s, and its source was replaced. A call that was sent afterwards succeeded with `reused`, and had read the old version.

The gateway knew a leader by its send's seed. A second attempt of that send led the same work again, under a later number. The first attempt's prefix then arrived and was given that number, so those who had waited skipped their look-ups.

The gateway now draws a random name each time that an attempt begins to lead, and the prefix carries it back. That also tells the gateway's processes apart. It costs nothing, and `SharedPrefixTest` shows it.
