# Scenarios that have answered their question

> Decision, [testing](areas/testing.md).

## The problem

Every benchmark must be kept working through each change of the system, and few of them are ever run by a test. Some were written to
settle one question, and did.

## The rule

A scenario stays if the README or a page of `docs/` quotes its figure, if it checks a promise, or if planned work is judged by it. These
met none of the three. Commit ea16abcb has them all.

| Scenario | Its question | The answer |
|---|---|---|
| `bench placement --rows arca` | Does moving the function win as it does in the Arca paper? | 197 times pulling: [entry 125](125-what-is-left-outside-a-function.md). The command was [mended](337-arca-undercounted-pull.md) afterwards, and not run again |
| `--rows heap` | Does `adaptive` stop shipping when the heap is large? | Within 1.07 of the better fixed policy: [entry 32](32-a-cost-model-against-a-feedback-rule.md#as-it-stands) |
| `--rows change` | Does it follow a change of the links' speed? | Within 4 s: entry 32 |
| `--rows bytes`, `sheets` and `goodput` | Does it also win at moderate load, on chains of reads, and in goodput? | 0.056 of `pull`'s bytes, 5.4 times `route`, and 146 a second against 135 for `ship`: entry 32 |
| `bench peers --rows renditions` | What does a stored rendition cost, and does a cold start beat sharp behind a cache? | 0.66 of a plain GET's rate, and 1.7 times sharp, where the aim was 2: [entry 108](108-renditions-against-sharp.md) |
| `bench triggers` | How soon does an upload have its thumbnail, and does a backlog hurt callers? | A p99 of 0.6 s unshaped, and callers stay on time: [entry 109](109-acceptance-consumes-the-event.md#how-soon) |

## What it costs

No command now measures the speed of renditions or of triggers. Tests and campaigns still check that they are right.

`bench share` was a candidate too. It stays because nothing else can fill a node with its true share of files and records. `bench soak`
is the only check of the promise that nothing grows without bound.
