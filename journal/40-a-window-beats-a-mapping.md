# A window beats a mapping

> Decision, [continuations](areas/continuations.md). Should an object be mapped into the function? No. Copying through a small window is as fast, and safe.

## The problem

Arca's case resizes a 12.8 MB picture by the nearest pixel, which is about 1 ms of work, and it cost a node 55 ms. A
read went from the page cache to a buffer on one thread, and from there into the function on another. `dw_map` then
faulted in 12.8 MB of fresh pages and took two CRCs of each, so that untouched ones need not travel. A thumbnail paid a
placement decision and two hand-offs between threads for every MiB.

## Options

One function reads a 12.8 MB file on the native engine, with a CRC-32C of every 16 KiB in each case. This is the runtime
alone, outside a node. Medians of 31 runs taken in turn, on a busy host: CPU, and then wait, in ms. *Cold* drops the file
from the page cache first, on a fast virtual disk. *Computing* adds about 20 ms.

| | Warm | Cold | Computing, warm | Computing, cold |
|---|---|---|---|---|
| Whole, through a buffer (`dw_map` before) | 19.9, 27.6 | 21.6, 36.1 | 42.8, 52.2 | 41.7, 63.2 |
| Whole, straight into the function (`dw_map` now) | 13.8, 18.4 | 14.7, 25.6 | 35.7, 44.1 | 35.2, 49.1 |
| The file mapped into the function, and checked there | **4.8, 5.5** | 10.9, 23.5 | 29.1, 36.7 | 29.5, 49.8 |
| A 1 MiB window, through a buffer (`dw_read` before) | 7.7, 9.3 | 8.1, 18.1 | 26.8, 31.6 | 26.0, 34.1 |
| A 1 MiB window, straight into the function | 5.3, 6.9 | 6.0, 15.3 | **25.3**, 27.9 | 24.4, 33.6 |
| The same with 256 KiB | 5.2, 7.2 | **5.3**, 15.4 | 25.7, **27.8** | **24.1, 30.4** |

We expected the mapping to win by far when warm. But every byte must be checked before the function sees it, so it is read
from memory once anyway, and once more by a function that computes. A window is checked and used while it is in the
core's cache. When cold, the kernel reads ahead while the function computes, and a mapping waits for the whole file first.

A mapping is also unsafe. Damage after the check shows through it, and a truncated file ends the node with SIGBUS.

## The choice

The window. The mapping and this benchmark were removed in "continuation: remove mapped files, which are no faster than a
window and less safe".

An answer to a read is now a way to copy the bytes. If the store has them in memory, the function's own thread reads them
into its memory and checks them there, before any of its code runs. While its next read is at hand too, its turn goes
on, for up to eight reads. Anything else waits on a virtual thread and goes through a buffer as before, so that a slow
disk or link holds no core. `resize_ppm` streams, and still reads every byte. On three nodes of one core, Arca's case then cost
30 ms a call, of which the function and its reads were 7.

## What it costs

Reading and checking now count as the function's CPU time, as the native build's reads do. If a block turns out to be
damaged, the function's thread waits for another holder. `dw_map` stays for functions that need random access.
