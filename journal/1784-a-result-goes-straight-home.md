# A result that goes straight home: built, and taken out

> Decision, [invocations](areas/invocations.md).

## The problem

Only the gateway could propose a send's acceptance, since only then could it truly say "refused". So a holder sent its result, output included, back to the gateway, which sent it on to home.

| For a call that has moved | Messages | Hops until the answer | Times that the output crosses a link before its leader |
|---|---|---|---|
| Through the gateway | 4 | 3 | 2 |
| **Straight home, then one message to the gateway** | 3 | 3 | 1 |
| Home tells the gateway | 2 or 3 | 2 | 1 |

At 250 Mbit/s, each 100 KiB of output is 3.3 ms on each uplink. These figures are counted and not measured: the gain in CPU is far below the noise. The count of requests stays the same. I did not
build the last row, which needs a hook where a group applies its commands.

## Keeping a refusal true

| Option | Why, or why not |
|---|---|
| Any holder proposes | A refused send can run. The simulator catches that, as `LET_THE_HOLDER_PROPOSE_ACCEPTANCE` |
| A refusal is committed at home | It costs an entry just when the cluster is full, and is impossible when home is down |
| **One delegation travels with the attempt** | The gateway refuses only while it is not out. Every claim gives it back |

If nobody knows whether a continuation has arrived, both copies go on, so the sender keeps no delegation. The cost is that a send whose delegation is lost is accepted, or answered `unknown`, where it
might have been refused. And a call whose gateway dies may now commit, which its client, having had no reply, must allow for anyway.

## What I first got wrong

Both were found by reading, and not by the simulator. Each has a test.

- A rival that claims while the delegate's report arrives would have taken the verdict on the delegate's step for its own.
- A resend could join a record in its last minutes, and its delegate then find that gone and be accepted. The gateway now answers `unknown` there.

## Why it was taken out

The code is in the commit "invocation: send a result from its holder straight to its home", and the one about delegated resends. It passed the storm, contention and sabotage simulations, and six classes of
tests on real nodes, `ExactlyOnceTest` among them. But in `OutageSimulationTest`'s seed 77001218, only 61 of 67 calls that need no dead shard were on time.

That may be the known lateness of calls that share keys, met because the schedule shifted: in 40 other seeds, 4 of 4,444 calls were late. I did not show that. One message and one copy are not worth a failing fault
test, so results go through the gateway until that lateness is understood.
