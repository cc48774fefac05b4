# One call with many writes got its function's cheap calls refused

> Bug, [invocations](areas/invocations.md).

## How it showed

It was noted in [journal 336](336-a-flood-of-many-writes-all-timed-out.md), and then run. On three nodes, one call made about a thousand appends before it timed out. While 32 clients called another function on busy cores, 95 of the first function's next 100 calls,
with one append each, got 429. No call of the other function did.

## Cause

A function is refused if its usual writes would wait too long for threads. Only endings correct that number, and a refused call has none.

## Fix

A call that would be refused so is first run dry at its gateway, for at most 2 s, and is judged by its own count of writes (`WriteTrials`). Its ending then corrects the estimate. Letting the estimate fade, or accepting a call on trial,
would accept calls that write and then time out. A trial that fails keeps the estimate up, so that cheap calls among heavy ones do not open the way for those.

## Test

Three cases of `InvocationAdmissionTest`, from `oneCallWithThousandsOfWritesGetsNoCheapCallRefusedAndIsSoonForgotten` on, were seen to fail without the fix. `CountedWritesTest` has the dry run. On the cluster all 100 calls now succeed.
In a run where three heavy calls were refused 3 s earlier, 39 of 100 were still refused, probably in the rest that follows a failed trial.

## Cost

A function has one trial at a time at each gateway, and rests for four times as long as a failed one took. Its other calls are refused meanwhile, and so is one that takes over 2 s. Once cheap calls have corrected the estimate, a heavy one
is accepted, as it is for any function that is usually cheap.

## What was tried against it

A second reader found, by reading, that a trial's writes reach only its overlay, and that its grants are checked. A trial that fails for lack of time or memory, or at a shard that is down, also keeps the estimate up.
