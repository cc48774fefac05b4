# What does not travel

> Decision, [continuations](areas/continuations.md). How does a continuation stay small? Unchanged pages, freed blocks and the bytes of objects stay behind.

## The problem

A function that decodes six 10 MiB photos in turn must carry under 512 KiB at each open. Its memory is full of things
that it will never need from us again: its initial data, freed blocks, and bytes of objects.

## Unchanged pages

A slot of address space is reused from run to run, so "written, says the kernel" includes what earlier runs wrote.
`PAGEMAP_SCAN` therefore only proposes pages, and each is compared with the image. That also made the fallback for
older kernels one line: propose everything. A test holds both to the same encoded size.

We meant to map the image from a file, copy-on-write. But a read of a hole in shared memory allocates a page, which a
module with one data segment at a high address could use against us. The image is copied into each new slot instead.

## Freed blocks

The platform cannot know what an allocator has freed. But zeros equal the image, so it is enough to zero a block as it
is freed. `driftwood build` links that in place of `free` and `realloc`, and large blocks go back to the kernel. A
module built some other way works, but carries its freed blocks.

## Read-ahead

`fread` asks for 1 KiB at a time, and each effect may be a hop. Three ways to keep a window were considered:

| | What goes wrong |
|---|---|
| It travels | Up to 1 MiB more on each hop, for bytes that the holder already has |
| It is dropped at every effect | Deterministic and simple, but reading two files in turn is an effect for each read |
| **Its range travels, and its bytes are fetched again on demand** | One more kind of effect |

The third needs `Effect.Refetch`, which is outside the function's history, because whether it happens depends on where
the function has been. Reading two 1.5 MB files in turn, 700 bytes at a time, is under 16 effects, moved or not.

## Mapped reads

A view is copied in, so to the kernel all of it is dirty. Mapping a temporary file would let the kernel track it, at
the price of remapping on every free and reset, which serialises the process's threads. Keeping a second copy doubles
the memory. Each page gets a 64-bit fingerprint instead, from two hardware CRCs, and runs of at least 64 KiB that
still match travel as references. These three were weighed, not measured. Mapping a holder's own file, with no copy at
all, was [tried later](40-a-window-beats-a-mapping.md), and lost.

## The result

A continuation is about 16 KiB larger than its live state. In the middle of a photo `thumbnail` really holds 1.2 MB of
rows, against 21 KB at its open, so placement should move it early and then leave it alone.
