# A plain key is answered after two log entries

> Decision, [invocations](areas/invocations.md).

**This is in the product since [entry 3650](3650-holders-remember-an-early-run.md).** It was first taken out again, only because it rests on [entry 3451](3451-a-slow-call-speaks-once.md). Commit 926e4679 has it.

## The problem

A plain `Idempotency-Key` has its home away from the call's output. So the call took a plan, a write and a finish, one after another. The plan holds the ending, and after the write nothing can change it.

## The options

| Option | Why, or why not |
|---|---|
| Give the id the home of its output | A look-up has only the id. The simulator catches that as a sabotage |
| Stage the row first, and then accept and decide in one entry | A row needs a number from its home, and aborting a round that home has not seen needs a fence there. Not built |
| Answer after the write, and change nothing else | A look-up could say `pending` after the client had seen success, which the history checker forbids |
| **Answer after the write, and mark the round** | Whoever finds a marked round waits up to 6 s for it to end |

Only a waiting client's round of one key is marked (`EarlyAnswers`). A coordinator whose write gets no answer removes the mark, so such a call is `pending` during an outage as before.
The storms check that each early answer equals the record that home makes later.

## What it gains

`call_cost.py` with plain ids, on four nodes that shared four busy cores, at 15 calls a second each. The compiler was still taking 10 to 20 ms a call, so the cores were nearly full.

| Three windows, in turn | a37c69a0 | With entries 3450 to 3452 |
|---|---|---|
| Median wait, ms | 351, 137, 131 | 204, 67, 47 |
| CPU, ms | 65, 57, 53 | 62, 52, 50 |

That is 0.36 to 0.58 of the wait. Entry 3450 alone gave 0.41 to 0.78, on quieter cores. So this step's own gain, which by count is one commit of three, was not told from the noise.
`ExactlyOnceTest` shows the answer arriving while Finish is held up.

## The cost

The third entry is still written, so no CPU is saved. If the coordinator dies with a marked round while the key's shard is down, a look-up gets 503 and a resend `unknown`, where both said `pending`.
If a revival then loses that write too, the call runs again, and its record may differ from its answer.

## What I would do next

1. Let Finish ride with home's next entry, within a few hundred ms. Nobody waits for it now, and it is a third of a plain call's entries. A look-up that meets the mark would have to hurry it.
2. Stage the row first, as above. That would make every commit "stage, then decide at home", and delete direct rounds, the mark and `settle`. Only the append line needs thought.
3. Move renditions, triggers and notices out of the effect handler's packages. That was not begun.
