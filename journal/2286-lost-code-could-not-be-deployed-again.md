# Code that a revival had lost could not be deployed again

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of the operator's tools. Three of five disks were lost. The catalog kept ten functions, and the shards lost both copies of the code of three or four.
Deploying the same modules again answered 200, and their calls still failed as `timed_out`.

**Cause.** `ModuleRegistry` took a module's record as proof that its objects exist, and so saved nothing.

**Fix.** A deployment reads each copy that the record names in a shard that has ever been revived. If one cannot be read, it saves the bytes again, and then swaps the new objects into the record.
Native code that cannot be read is taken out of the record, and so compiled again. The same goes for the original module, which backups need.

Clearing the record first would be simpler, but a function that had one copy left could not be loaded meanwhile. Looking only for the object's row would miss a shard that kept the row and lost the file.

**Test.** `ModuleRegistryTest`.

**Cost.** None in a cluster that was never revived. In one that was, deploying known code reads it once. A shard that is merely down causes a needless second save, whose predecessor stays until the module is collected.
