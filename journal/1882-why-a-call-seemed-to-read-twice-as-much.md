# Why a call seemed to read twice as much

> Decision, [store](areas/store.md).

**Problem.** In `bench media --uncapped --objects 40` a call read 8.2 MiB from disk, where 9bf91d57 read 3.8. On phones it was 6.5 against 4.9.
My first guess was that frames were evicted before their function came to them, or that wrong forecasts read clips whole.

## What the bytes are

A temporary trace logged every request to the disk and every read by a function, on one node, for 910 calls of the reference mix.

| | MiB |
|---|---|
| Read from the disk | 8,185 |
| Asked for by functions | 7,969 |
| Scrubbing | 305 |
| Read ahead and never used | about 90 |
| Read twice by one call | 313 |

So the guess was wrong: a call needs 8.8 MiB, and waste is 5%. What is read twice is a demuxer seeking back, with a cache that the benchmark holds to 3 MiB.

The old figure was the page cache. The benchmark evicts it twice a second, and in half a second 280 calls a second come back to 40 objects many times. With Zipf 0.9, three copies and an assumed 1.4 objects a call,
38% of the reads are first reads, and 71% at the 58 calls a second of phones. That predicts 3.2 and 4.6 MiB for the old code. This is a model: the old code was not traced.
**With a small corpus the comparison favours 9bf91d57.** Nothing was changed.

## The wait at low load

The median wait was 35.1 ms for 18.4 ms of guest CPU, on busy cores. Reading ahead already overlaps with the function, which starts on its first MiB while the rest arrives. From queueing to the first byte took a median of 2.4 ms.
A shorter first request could save about 1 ms of that, for one more request a call, and was not built. Most of the gap is not the disk's.
