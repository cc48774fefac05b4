# Acceptance rides with the first step

> Decision, [invocations](areas/invocations.md). How few commits can an invocation make? Three. Two worked, but weakened a promise for 3 ms. Superseded by [1520](1520-an-invocation-commits-all-or-nothing.md).

**Problem.** A thumbnail made four commits in a row: accept, intent, write, outcome. A function that only reads made two.
Once a thumbnail's own code took 35 ms, the platform cost more than the function, and a profile of small calls put about
40% of a node's CPU in consensus.

## Four ways, side by side

| Way | Entries for one write | Idea |
|---|---|---|
| First | 4 | Accept, then run. This is what there was |
| Parallel | 4 | Accept while the function starts |
| **Late** | 3 | Start at once. The acceptance shares the entry of the first intent, or of the outcome |
| Ahead | 2, and one that rides along | As late, and resume past a write whose version the function cannot see. If it then ends, home takes acceptance, intent and outcome in one entry. The client is told once the write is saved, and home hears of that in the next entry that it makes anyway |

Six clusters ran at once on one quiet machine, each with 5 nodes on 4 cores, for three rounds of 10 to 15 s. Late and
ahead had two clusters each. Every answer was checked.

| | First | Parallel | Late | Ahead |
|---|---|---|---|---|
| Median wait for a thumbnail at 8/s, ms | 67, 65, 70 | 64, 66, 64 | 63, 62, 60, 62, 62, 65 | 62, 59, 58, 59, 62, 58 |
| CPU for a thumbnail at 40/s, ms | 92, 85, 95 | 82, 88, 93 | 82, 82, 89, 86, 78, 77 | 85, 77, 76, 80, 75, 80 |
| Median wait for `sample` with an output at 30/s, ms | 26, 22, 21 | 22, 20, 18 | 20, 20, 17, 21, 20, 19 | 18, 18, 14, 18, 17, 15 |

Each commit that leaves the path is worth 2 to 3 ms. The CPU figures overlap, and only their means fall in order: 90, 87,
82 and 79. The round that was meant to give the CPU of `sample` offered 300/s, which saturated every cluster, ahead
included, and told them nothing apart.

## Late is kept

The first design had the attempt propose its own acceptance from wherever it had travelled. That is one message fewer,
but the gateway could then never say `refused`, and a resend's attempt could be accepted after the record that it had
joined had expired. So the attempt *claims* its acceptance from the gateway, which proposes once (`Send`).

It costs four things:

- **A resend runs the function** before it learns that it is one. That is 100 ms wasted against 2 saved, so a gateway keeps
  an account of the two, and accepts first while it is overdrawn (`HeadStarts`). Signed URLs and retry storms end up there.
- **A record appears later.** Asking for a running invocation by its id can get 404 for half a second. Async sends are
  accepted first, since that is what they wait for.
- **A function that runs for over 375 ms** claims its acceptance alone, and makes four commits as before.
- **Home's count of attempts does not cover an early run.** A function that found a way to kill its node could do so once
  more for each resend, as it always could for each new id.

## Ahead is not

It gains another 4%, which was more than we had guessed of latency and less of CPU. But a client can then hold an outcome
that home does not know to be true. Until it does, home may not show the record as pending, so a look-up by id has to
wait, and must fail if the attempt has died and the output's shard has no majority. That gives up "a found record is
always 200" for 3 ms. It also took the version from `dw_write`, and was a second path through the effect handler.

## What was left after that

With three commits, a thumbnail still cost 23 to 46 ms outside its own code, on three busy cores, and about 200 context
switches. No method has more than 3% of that. We guessed that entries were the cost, and forced a gap of 100 ms between
each shard's entries: a third fewer were made, the median wait rose by 80 to 200 ms, and the CPU for a call stayed at 59 to
66 ms. That was not kept.

All four ways are in "invocation: run ahead of a blind write, beside the other ways of committing". The next commit removes three.
