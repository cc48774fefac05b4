# A guest's heap stays resident

> Decision, [continuations](areas/continuations.md).

## The problem

A slot kept only its first 4 MiB between runs, so everything but a small thumbnail faulted its heap in again. And without `PAGEMAP_SCAN`, which Debian 12's kernel lacks, a capture compared all of memory.

## Keeping more

Only raising the limit would have had two faults.

- Every run on a gateway, which uses 2 MiB and leaves, would compare or clear the whole of a large slot. So a reset now covers only what the run could reach. For that, unwinding opens only as
  much scratch as the stack's depth, and not all 16 MiB.
- A small run that is parked would hold a large slot that no budget counts. So what slots keep above 4 MiB comes from one allowance, which they hold even while they are lent. It is three quarters of the
  idle sandboxes' bound, so the memory plan is unchanged.

These are the least of eight runs of one guest thread, with the two JVMs side by side on a busy machine. The first had a heap so small that a slot could keep only 6 MiB, which is a little more than before.

| | Keeps 6 MiB: ms, faults | Keeps 32 MiB: ms, faults |
|---|---|---|
| JPEG to 320, which fits either way | 26.4, 3 | 30.5, 6 |
| JPEG to 2,048 | 71.4, 451 | 67.1, 3 |
| HEIC to 1,024 | 168.6, 450 | 162.4, 0 |
| A frame of HEVC | 23.9, 449 | 22.9, 0 |

The first row shows that the times are good only to 4 ms, so trust the faults. On six nodes, a call of the reference mix took 134 and 109 faults before, and 34 and 22 after.

## Without `PAGEMAP_SCAN`

Any kernel's `/proc/self/pagemap` has a word for each page. These are µs to find 256 KiB of changes.

| Memory | `PAGEMAP_SCAN` | **Reading the words** | Comparing all |
|---|---|---|---|
| 2 MiB | 37, 40 | 16, 25 | 26, 27 |
| 64 MiB | 26, 15 | 40, 40 | 1,733, 1,662 |

The scan stays first, since its cost does not grow with untouched memory, and it leaves out pages that were only read. I tested the words on a new kernel only.

## Not done

`free` still zeroes through a host call, and a continuation still arrives in an array on the heap. In the profile each was under 1 ms a call.
