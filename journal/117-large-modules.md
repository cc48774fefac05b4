# Large modules

> Decision, [continuations](areas/continuations.md). What does a module of 64 MiB need? Excerpts, mapped files, and queues of its own.

## The problem

Every ready-made command that we tried was over the limit of 16 MiB. Without Binaryen ([115](115-unwinding-and-translating-are-our-own.md)), three
things were left.

## Time grew with the square of the size

Endive got a module in batches, each with stubs for all the other functions, and started again from the first batch whenever a function
turned out too long. yosys has 34,000 functions, and took 235 s. A batch is now a module of its own, with stubs only for the functions that it
calls (`ModuleExcerpt`), and its classes are renamed afterwards. yosys takes 63 s, and clang, with 134,000 functions and 62 MiB of code, 161 s.

## The heap

Code was an array on the heap of every node that touched it, outside all budgets. Prepared, clang is over 210 MiB. So code is now a view of a
temporary file, from the upload to the library that is loaded (`MappedBytes`).

Our first version wrapped those views as Protocol Buffers' byte strings, and did nothing at all: the library silently copies a buffer that is not on the
heap. Only a test that asked whether the bytes were still mapped showed it. The long fields are now found and written by `MessageFields`.

## Others must not wait

Large code has its own queues for preparing and for compiling. The reply of a deployment now begins before preparing does, so that has progress too.

## On a cluster

Three nodes of 3 GiB shared eight cores, and were given Python and yosys at once. Meanwhile 6,000 appends all succeeded, with a median of 14 ms,
a 99th percentile of 36 ms and a worst of 306 ms. Lua was deployed in 12 s through the node that was preparing yosys.

Python was deployed in 161 s, and then passed a script that goes through what [69](69-files-that-behave.md) promises of files.

yosys was prepared in a minute, and had been 82% compiled when we gave the machine back, 12 minutes later. Each slice of 8 MiB waits for its slowest
file, which may take 100 s before it is compiled without optimisation. Guessing those files beforehand would be the next step. Compiled wholly without
optimisation, it ran correctly. clang was deployed to one node of 3 GiB on the JVM engine, and compiled a C file there.
