# A test measured other tests' memory

> Bug, [testing](areas/testing.md).

**Found by** a run of CI. `IdleSandboxesTest` saw its process's resident memory fall by 54 MB while it filled 32 MiB of sandboxes.

**Cause.** `scripts/run_tests.sh` gives a JVM of its own to a class that names `/proc/self`. The pattern asked for a word boundary before the
slash, and there is none between a quote and a slash. So the class shared its JVM with five others, and sandboxes that those had left were
freed during its measurement. That last step is by reading: the failure was seen once in five runs, and was not forced.

**Fix.** The pattern has no boundary there. `JitMemoryTest` and `DeepStackTest` name that folder too.
