# What is left of a call's cost

> Decision, [invocations](areas/invocations.md).

Three warm nodes of two cores, saturated with the reference mix, spent 38 ms a call in `cpu_micros` and 15 outside it. The profile is flat. Its largest parts are waking threads (about 3.5 ms),
checking and copying the object's bytes (1.6), scanning page tables (0.6) and zeroing (0.6). No other call into a library has more than 0.6 ms.

| Change | ms a call, in one profile of 6 s each | Kept |
|---|---|---|
| A hop that stays is sized from the pages that earlier runs left resident, without a scan | Scans 0.69 to 0.34 | Yes |
| `memset` in place of the JDK's fill | 0.55 to 0.45, which is near the noise | Yes |
| A frame is copied whole, and then checked | 1.67 to 1.64. Five other orders of the two gained nothing in a loop | No |
| Guests at `SCHED_IDLE`, at nice 15, or with a slice of 30 ms | The platform's threads waited 10, 13 and 19 ms a call for cores, against 19. No less CPU | No |

Small GETs are as flat: of 190 µs under the profiler, the socket's write is 14%, the event loop 17%, parking carriers 12% and the look-up 15%. Nothing was changed there, and 15,000 a core-second is still missed.

A node of six cores and 3 GiB keeps too few idle sandboxes, and a call takes 200 page faults there, against 30 on two cores. That is 0.8 ms, and more memory should end it.
