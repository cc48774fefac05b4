# Pushes to a mirror of the catalog take turns

> Decision, [store](areas/store.md).

LargeCatalogRepliesTest's node ran out of heap now and then, at 449f9a4d as at af61a1ce. Dumps of both showed about 120 installs in flight, with 68 to 75 MB.
A change waits for 17 of 24 mirrors, so a slow shard got one more push with each change, each with all that it lacked. The leader's kept trial and the log's cache were wrong guesses.
Now a node pushes to a mirror one at a time, and sends its latest copy. Sampled by full collections, the live heap peaked at 164 and 169 MB before, and at 43 to 51 MB in four runs after.
