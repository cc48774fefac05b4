# The suite needed a program that it did not install

> Bug, [testing](areas/testing.md).

**Found** by a run on a new machine, where 36 tests of pictures failed.

**Cause.** They compare with `vips`, which only the benchmarks installed. Likewise `test --quick` linted two files that need the codecs' headers.

**Fix.** The tests install it, and the quick lint leaves those files to the full one. **Cost.** None.
