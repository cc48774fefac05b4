# A cold node on too little CPU

> Decision, [clients](areas/clients.md). Why does a cold node on two cores answer late? Not because of functions. Entry 52 found a cause.

**This was not solved here.** [52](52-pace-by-the-wait-for-a-thread.md) found a cause in the JDK's scheduler.

## The problem

`CampaignTest` with its five nodes and its clients on two cores breaks a promise after the power cut: outcomes took up
to 58 s. We guessed that guests and their JIT were starving consensus.

## What the profile said

That guess was wrong. With the native engine, guest threads had 5% of the two cores, and the campaign failed as
before. The rest is the node's own Java, which never gets warm: a flat profile, about a fifth of it in the interpreter,
at some 100 calls a second, most of them clients asking again. A new virtual thread waited 0.3 to 1.5 s to start.
Admission looked only at the queue of functions, which was empty, so the node went on accepting, and homes started
second attempts at work that was only slow.

## What was tried

The two cores belonged to a busy host, and the same restart took from 21 to 34 s, so these runs cannot rank the changes.
None passed.

| Changes, each on top of the last | Succeeded with a majority | Late outcomes | Restart |
|---|---|---|---|
| Native code, guests at nice 10 | 94.8% | 37 | 21 s |
| Refuse work while the node itself lags | 89.5% | 11 | 22 s |
| Wait longer for attempts while it lags; compile sooner; the cores reserved | 98.0% | 0 | 27 s |
| Guests at nice 3 | 94.8% | 5 | 34 s |

Other parts of the system, and the checker's clock for an outcome, changed between these runs too.

At nice 10, attempts sat for 22 s until their homes gave up. We suspect that they were starved by the clients that were
polling for them, and so went to nice 3, but the last run does not confirm it.

Two things were measured apart from the campaign, on three new nodes serving 450 requests:

- Lower thresholds for the first compiler: 14.6 s instead of 17.5 with C1 alone, and 21.6 instead of 24.6 with both
  compilers, run side by side. Kept.
- JDK 25's AOT cache: 4.6 s of CPU time for a node to be ready instead of 6.8, and 14.0 in all instead of 18.2. Not
  kept yet: each new build needs a training cluster and about 30 s to make its cache. It suits the release archive.

## What is left

[Journal 37](37-who-gets-the-optimising-compiler.md) measures the compilers and the cache again.
Make a client's repeated question cheaper, since that is most of the load, and measure on two quiet cores.
