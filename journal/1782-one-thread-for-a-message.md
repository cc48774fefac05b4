# One thread for a message

> Decision, [clients](areas/clients.md).

## The problem

A media call made 234 context switches. Each message went from the event loop to a virtual thread, each reply likewise, and each effect from the guest's
thread to a virtual one and back. A wake-up costs 22 µs, and the kernel's profile gave wake-ups 3.7 ms a call. I expected to gain 3 ms.

## Option 1: lend the thread that read the message. It lost

An event loop, a carrier or a guest's thread ran the virtual threads that it had woken. If that took over 2 ms, an alarm gave the rest back to the scheduler
and had another thread take over the loop. So no handler had to be rewritten, and a stalled disk could not stop the network. The code is in the commit "net: run a
message on the thread that read it".

Two clusters of six nodes ran side by side on the same four cores, for 15 s a row. Such crowded nodes use only the quick compiler. The second cluster also had
the changes of journals 1783 and 1784, which these two functions hardly use.

| A call, before and with it | Switches | CPU of loops, carriers and guests' threads, ms | All system time, ms | All CPU, ms |
|---|---|---|---|---|
| `sample`, 20 a second | 239, 176 | 31.1, 30.7 | 8.5, 8.0 | 46.9, 47.3 |
| `thumbnail`, 6 a second | 409, 313 | 68.8, 70.0 | 13.7, 13.4 | 95.0, 95.5 |

**A quarter of the switches went, and no CPU.** The kernel saved 0.4 ms, and the alarm and its atomics spent as much. My guess was wrong: what a hop costs is the cold code
on its far side, and that runs whichever thread carries it. The optimising compiler would make the alarm cheaper, which I did not measure, but the saving in the kernel is then still only
0.4 ms. That does not pay for reflection into Netty and the JDK, and for an event loop that changes threads. So it was removed.

## Option 2: fewer messages, and no thread where none is needed. It stays

- `Transport.serveAsync` and `callAsync` answer on the loop and go on by callback. Placement's inquiries no longer start a thread each.
- `Transport.tell` sends no reply. An ending and a task's result are each one message, and were two.
- Timeouts move a `timerfd`, so setting one wakes nobody.
- The watchdog of guests woke 40 times a second, which was 10 switches a call on six nodes at 25 calls a second. It now wakes 10 times, and sooner when a limit is near.
- A guest reads on for 64 reads in a turn, and not 8, now that asking whether bytes are at hand takes no system call.

None of these was measured by itself: each is smaller than the noise of a shared machine.
