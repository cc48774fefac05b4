# A second attempt before home asks for one

> Decision, [load](areas/load.md). Does starting a second attempt sooner help? Hardly.

**Problem.** An attempt that dies with its node is noticed after 1.5 s of silence. With
[late acceptance](35-acceptance-rides-with-the-first-step.md) home does not even know of it at first, which adds 0.75 s.

| Way | A young attempt that is lost starts again after |
|---|---|
| Patient: the gateway has the send accepted, and home's recovery waits for reports | about 2.3 s |
| **Early:** an attempt that has not claimed its acceptance after 750 ms is taken for lost, and the gateway starts another | 0.75 s |
| A second attempt for whatever is slow | Not built. The slow requests are contact sheets, transcodes and those behind a queue. All are alive and say so, and doubling them lengthens the queue |

Three clusters of each ran at once, with 6 nodes on 4 cores and 50 thumbnails a second, which was about 85% of their CPU.
In each window of 22 s, of 1,100 calls, one node was killed or was paused for 6 s. The calls that were late:

| | Patient | Early |
|---|---|---|
| Killed | 259, 41, 29, 10, 10, 50 | 211, 34, 54, 24, 145, 22 |
| Paused | 334, 467, 171, 209, 588, 230, 205, 436, 224 | 254, 419, 263, 307, 275, 239, 233, 342, 219 |

We expected a clear gain, and there is none. A node holds two or three attempts when it fails, and everything else that is
late waits for elections, or for the queue that builds behind them.

Early stays, because it is a few lines and those two or three calls do come back sooner. The gateway starts the second
attempt only if it has room, and home counts it like any other.
