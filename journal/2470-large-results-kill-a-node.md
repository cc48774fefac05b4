# A burst of large results kills a node

> Bug, [load](areas/load.md).

**Found** by an outside test of overload. 600 clients at once called a function that prints 250,000 bytes that are not UTF-8, and each became three. A node of 1 GiB ran out of heap in 3 of 3 runs, and one of 2 GiB with 1,200 clients.

**Cause,** by reading. `FunctionRun` gives back its reservation while the outcome still holds the output. That is copied into the ending and the command, which wait for the log, and nothing pays for them.

**Fix.** Each stage of a result has a bound.

| Stage | Bound |
|---|---|
| Decoding the output | The run pays first |
| From the run's end to the commit's | The attempt's lease pays for three bytes a character, on the worker's thread (`AttemptMemory`). With no room the result is dropped, and the attempt counts as evicted |
| The copies in the command and the verdict | A node commits 4 MiB of large endings at a time (`CommitAdmission`) |
| At the gateway | The waiter pays (`CompletionNotifier`), or else asks home, which was paid for already. So was the reply |

A call that is not accepted yet is refused once results hold 40% of the budget, once 48 MiB of endings wait, or if it is evicted.

**Rejected,** on paper. Charging every copy to the lease would cost 14 MiB for each of the largest results, so a node of 1 GiB would drop accepted calls' work from the twentieth on.
Taking memory for the copies only when the commit begins can deadlock, since those that wait hold the budget.

**Tests.** `ResultMemoryTest` and `CommitAdmissionTest`. The original case killed a node in its second burst before, and none in five bursts after. Nor did three bursts of 2,000 calls that print text, and no call timed out.

**Cost.** Part of such a burst gets 429: on a node of 1 GiB, what comes while about 40 of the largest results wait. A home that is slow delays other homes' endings of over 16 KiB.
