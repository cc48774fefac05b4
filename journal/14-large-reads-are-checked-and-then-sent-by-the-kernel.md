# A large read was checked and then sent by the kernel, and is now copied

> Decision, [store](areas/store.md). May the kernel send a file that was just checked? No. A client once got a flipped bit. Copying in small steps wins most of the speed back.

## The problem

Every byte that leaves a disk must pass its checksum, and large local reads should still reach 70% of nginx, which checks
nothing and never touches the bytes. Handlers are straight-line code on virtual threads, so each piece of a body is also
handed to a Netty event loop and waited for.

## The options

A small program on the gateway's own HTTP server served 24 files of 32 MiB from a warm page cache, pinned to one core, to
eight checksumming connections over loopback. These are MiB/s, from runs of 2.5 s on a host that was busy with other work.
The program was a throw-away, and is not in the history.

| Way | Files written 256 KiB at a time, as the store does | Files written a few KiB at a time |
|---|---|---|
| nginx, `sendfile` | 2,814 and 3,024 | 2,113 and 2,227 |
| No check, `sendfile` in 1 MiB pieces | 5,096 | 1,991 |
| **`pread`, CRC, then `sendfile`, in 1 MiB pieces** | 1,618 to 2,269 | 1,137 to 1,665 |
| The same in 4 MiB pieces | 1,560 | 1,235 |
| `pread`, CRC, then `write` of that buffer; 1 MiB, and 256 KiB | 1,675, and 1,302 | 1,338, and 925 |
| Map for each request, CRC, `sendfile`; 1 MiB, and 4 MiB | 2,346, and 1,622 | 4 MiB: 1,231 and 1,250 |
| Mappings that are kept, CRC, `sendfile`; 1 MiB, and 4 MiB | 2,711, and 1,581 | 4 MiB: 1,419 and 1,444 |

The hand-over to the event loop was the first suspect, and is innocent: without the check, the server keeps up with
nginx. Larger pieces were expected to help, and did harm. The 5,096 was seen once and is not explained.

## The choice

`pread` and `sendfile` in pieces of 1 MiB. Mapping is a little faster, but a checksum over a mapped file that is cut short,
or whose disk fails, kills the JVM. The copying path remains for bytes that come from another node.

Not checking a block again if it passed a moment ago would win this benchmark, which reads a few objects over and over.
It would gain nothing on 90 million objects, and would make a promise depend on timing, so it was not built.

## Where that leaves the figure

`./driftwood bench store --only reads` gave 72% with the host's load average near 17, 66% near 30, and 63% near 100. Pieces of
256 KiB and 512 KiB gave 49% and 73% under that load, the last with neither server able to fill its cores. With cores of
its own, a node moved 1,230 to 1,310 MiB for each CPU second and nginx 1,980 to 2,080, which is 62%. So on a busy host
the goal is missed more often than it is met. On a quiet 32-core machine the same code gave 91% and 98%, and it was left
alone.

In the node's profile, 30% is the copy that `pread` makes, about 10% is compiled Java with the CRC in it, and 43% is the
event loops, nearly all of it the kernel's sending. So checking costs nearly as much as sending does over loopback, and
it is the copy out of memory that costs, not the checksum.

## Later: the wrong suspect

Each MiB then gained a look at the page cache, with `mmap` and `mincore`, and the figure on the first host was 61%. That look was
blamed. With one node on one core, under a profiler, it gave 52%, and the look was a small part of why.

| CPU, where all but the JIT is 100 | Before | After | What changed |
|---|---|---|---|
| `sendfile` | 31 | 35 | |
| The copy, and the CRC | 31 | 39 | |
| Asking the page cache | 4.5 | 0.6 | `preadv2` with `RWF_NOWAIT` reads what is cached, and so says whether it was |
| The timer's and the monitor's threads, to wait for the socket | 4.5 | 0.4 | `Alarms`, and a latch |
| The JIT | 30 | 1.5 | This node ran without the optimising compiler for the platform's own code |

That run then gave 71%. Three quarters of the time is now the kernel's two passes over the bytes, and one of them is the
promise. So the figure depends on how fast the machine's memory is beside its network stack, and has little slack on this one.

At the benchmark's own size, with the optimising compiler, five runs gave 58%, 64%, 78%, 82% and 94%, in that order. During the
first two, tests and another benchmark ran on three of the client's four cores. The fourth was under a profiler, where the JIT took 5% to 8%.

## Later still: this was unsafe

A campaign flipped a bit in a file while it was being downloaded, and the client got it. The kernel sends the page cache's own
pages, so anything that changes them between the check and the client's read goes out unchecked. A download now sends the buffer
that it checked ("gateway, store: a download sends the bytes that were checked, and not the file").

On a nearly idle host the figure fell from 85% to **52%**, one run of each. So the goal is missed. Not yet tried: smaller buffers
that stay in the processor's cache, and reading the next while the last is sent.

## Making the copy cheap

Two passes over the bytes remain, so the work was to keep the second in the core's cache, and to hand nothing to another thread.
A download of a local object now reads 256 KiB, checks it, writes it to the socket from the same thread, and gives way to the
next connection. The event loop gets only what the socket had no room for, and everything under TLS.

These are MiB/s from throw-away builds that changed the setting between turns of one or two seconds. They are not in the history.

| Way | Quiet AMD EPYC, two cores | Busy Intel Xeon, one core |
|---|---|---|
| nginx | 4,585 and 3,579 | 1,390 to 3,679 |
| 1 MiB through the event loop, as before | 2,898 and 2,807 | 899 to 1,269 |
| Straight to the socket: 1 MiB, and 512 KiB | 3,151 and 3,379; 3,148 and 3,302 | |
| 128 KiB | 3,253 and 2,975 | |
| 256 KiB, giving way after 32 writes | 3,042 and 3,116 | |
| 256 KiB, after 4 | 3,410 and 3,318 | 925 to 1,962 |
| **256 KiB, after each** | | 1,419 to 1,908 |
| The same, aligned to a page | | 1,414 to 1,833 |
| The same, aligned and with `TCP_NOTSENT_LOWAT` | | 1,407 to 1,876 |

A small C program tried the rest. Sending from a mapping that is checked before and after gained nothing on the first
machine and about a tenth on the second, and a bad disk would kill the JVM. A small `SO_SNDBUF` gained 44% and 27%, and would
starve a distant client. Two were ruled out by argument. `sendfile` with a second check before the last bytes still lets a wrong byte
out, and over loopback the client reads the file's own pages after any check. `vmsplice` never says when a page may be used again.

`./driftwood bench store --only reads` then gave **75%**, twice, on the first machine. On the second, with one core for the server, two
for the client and a load average over 50, the same ways gave 50% to 65%, so the goal is missed there. Its profile is 80% kernel: 30% the copy out
of the page cache, 16% clearing the socket's new pages, 11% releasing locks, presumably to wake the client, and 6% the copy into the socket.
