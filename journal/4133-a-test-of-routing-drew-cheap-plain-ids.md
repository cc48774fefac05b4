# A test of routing drew plain ids that were as cheap as routed ones

> Bug, [testing](areas/testing.md).

`OneEntryTest` expects 40 routed calls to save over 60 commands, of the 80 that they should. One run of the whole suite counted exactly 60.

Its plain ids were random, and one in twelve has its home in its output's shard, which saves nothing. So chance took seven commands of the margin on average, and the shards' upkeep could take the rest.
That is by reading: the failed run kept neither its ids nor its commands. The test now draws plain ids whose homes are elsewhere. Its bound is unchanged.
