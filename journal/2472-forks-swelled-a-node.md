# Forks took a node past its memory

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test of overload. Eight clients called a function that forks with a heap of 2 to 30 MiB. A node of 1,024 MiB reached 1,159 and 1,180 MiB, against 832 without the fork.

**Cause.** Each fork encoded its continuation into a direct buffer, and the C library kept about 400 MiB of those after they were freed.

**Fix.** `ForkTaskRouter` maps that memory from the kernel, and unmaps it when the fork ends. Setting `MALLOC_MMAP_THRESHOLD_` also helped, but would change every other allocation.

**Test.** `ForkTaskRouterTest.theMemoryOfACopyIsNotKeptAfterItsFork`. **Cost.** Three system calls for each fork, and a fault for each page of its copy. That was not measured.
