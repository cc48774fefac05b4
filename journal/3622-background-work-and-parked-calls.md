# Background work, and parked calls

> Decision, [load](areas/load.md).

## A job got visitors refused

Its long turns stood in the callers' queue, five seconds of them made a node refuse everybody, and visitors were weighed by the job's CPU time.

| Option, by argument | Verdict |
|---|---|
| Pause a background guest at its polls | A poll can only trap. One that returns would slow every loop of every function |
| The kernel's idle class | A thread cannot leave it, so an accepted call would starve beside callers and time out |
| **A lane of its own, on threads with a fifth of a guest's weight** | Chosen. A call that can still be refused starts only on an idle core. The rests of a job's walk are gone |

Three nodes of one core, a job of 60 AVIFs, and a visitor each second. One run each, side by side.

| | Visitors served of 30, before | After | The slowest, before and after | The whole trial |
|---|---|---|---|---|
| The job computes | 21 | 30 | 10.2 and 0.9 s | 51 and 50 s |
| It opens renditions | 9 | 30 | 4.6 and 0.14 s | 54 and 48 s |

Its cores were 60% to 100% busy in spans of 10 s that include the uploads, so the aim of 90% is not shown.

**Found on the way.** A thread inherits the niceness of the one that starts it. So a guest thread that a guest had started ran at 6, the next at 9, and a carrier that a guest had woken into being at 3. Others now start them.

## Parked calls

`bench parked` on three nodes of two cores, which is a quarter of the reference lab, with 5,000 calls. No call failed in any run.

| Change | Succeeded | The gauge's peak |
|---|---|---|
| An async call is not refused for a disk that has stopped | 473 | 3,160 |
| And a rare heap of 200 MiB holds back none of its function's small calls | 2,150 | 2,100 |
| And a parked call gives its place in the bound back, in three runs on a crowded machine | 2,566, 2,707 and 2,690 | 2,900 to 3,150 |

The gauge also counts attempts whose sends have been refused, until their reads return, so only the successes count.
The limit is now the 500 reads for each core, which would be about 10,800 calls in the reference lab. That was not run. Memory peaked at 84% of its cap.

**In the first of those three runs, 150 calls had no known ending after 29.5 s.** The machine was five times oversubscribed, and holders did not answer in time. The tally does not tell a pending call from a look-up that failed, and the two runs that would have had none. [A repeat did not find the cause](3624-parked-calls-with-no-known-ending.md).

A forecast cannot tell a disk that has stopped from one that crawls, and calls that were accepted for the second would time out. A disk that ends reads late has not stopped, so for 10 s after such a read async calls are judged like others.

## What was not replaced

`HeldBackTurns`, `LongRunLimiter` and `CommitAdmission` stay. They bound costs that show only while a call runs, which the bound at the gateway cannot know.
Moving a function's overstaying turns to the long lane would delete most of the first. But it needs a forecast of the queue, to keep [the calls that will soon start](554-calls-that-would-soon-have-started-were-refused.md), and was not built.
