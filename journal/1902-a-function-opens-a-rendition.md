# A function opens a rendition

> Decision, [continuations](areas/continuations.md).

Every new size of a photo decoded all of it again. Two caches could have kept the common work. A shared prefix is a continuation in a gateway's
memory for 15 s. A rendition is a file with an owner, a quota and rules of freshness, so it is the one that I built on.

## Decisions

- **A descriptor's key holds the whole order.** A table of open renditions in the attempt would have had to follow forks, shared prefixes and
  spills. A key that only the host sees already does, and any node can compute the rendition again from it.
- **Placement is unchanged.** A view shows it the rendition as an object with one holder. Its reads are forecast apart from those of objects.
- **Depth is in the id.** A function that opens the rendition that it is making would otherwise wait for itself in the single flight. The price is that
  a URL and a function do not share one. They do share what they both open, which is what matters.
- **The first level skips admission.** Its caller was admitted, and during a slow start the callers could hold every place. Deeper levels are new work.
- **A failure brings its dependencies with it.** At first a declined rendition left no trace, and I saw while designing that the outer result would
  stay stale once the missing object had appeared. Running out of CPU is not repeatable, so it fails the opener and is never declined.
- **`reuse` is an input of the run.** My first version declined in the handler, which cost each call an effect and a turn with reuse off.
- **A function needs no right to itself.** A key that may invoke only `contact_sheet` must get the same bytes as any other. So a sheet asks
  `thumbnail`, and if it may not, makes the same intermediate itself.

## What it costs

A function read all of one of 60 objects, or of a rendition of the same size, and wrote 20 KB. Three nodes shared four cores of a very busy host, with
warm caches. This is the CPU of all nodes for a call in ms, in the last of four rounds of 1,200 calls, or 120 for misses.

| | The object | A hit | A miss |
|---|---|---|---|
| 400 KiB | 14.9 | 17.7 | 31.2 |
| 1,400 KiB | 14.9 | 18.8 | 40.3 |

Two of three hits moved to the owner, while every node held the object. In a larger cluster both would move. A miss is a second invocation, with its
record at a home. That record is not needed once the output is delivered, and leaving it out is the next thing to gain.

## Under load and faults

Eight clients asked five nodes for four sizes of eight photos for a minute, while one photo was overwritten each second. A node was paused for 10 s,
another was killed and started, and every kept file was damaged. All 7,324 calls succeeded, each with the native build's bytes for a version that was
current during the call. The longest took 3 s. A key that may invoke only `contact_sheet` got the same sheet as one that may invoke all. The last file
went 38 s after the photos were deleted. I wrote both the code and this check.
