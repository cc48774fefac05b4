# Refusals kept cold nodes from electing their leaders

> Bug, [load](areas/load.md).

## How it showed

`./driftwood chaos --seed 526` cut the power of seven nodes that shared eight cores. The first request succeeded 26 s after they listened again, and the cluster was still overloaded a minute later.
It broke ANSWER 4 times, FINISHED 37 times, and ISOLATED, EXPLICIT and PROGRESS. `--faults power_loss_everywhere --minutes 0.5 --seed 1` shows it in short, with the code of a3979d73 too.

## Cause

Clients resend a quarter of a second after a refusal, and they pile up while the cluster is down. The nodes refused 1,200 calls a second, each at once. In their first 24 s, 31% of the samples of Java code were
in serving clients, nearly all of whom were refused. Another 11% were in asking groups that had no leader yet, mostly for the catalog, and about as many in answering peers. The elections had what was left.

## Fix

A cold node sends 20 refusals a second at once, and holds the rest back for up to 2 s (`RefusalPace`). Until it has caught up, it also asks a group that has no leader twice a second, and not ten times.

## Test

`RefusalPaceTest` has the rule. No test covers the line in `Invocations` that applies it, or the longer pause.

In the short campaign, refusals fell to about 200 a second. The nodes were ready 14 s after they listened, and 17 s after a second power cut that followed at once. Without the fix that took 23 s. Each side ran once, on a busy host.
That run still broke ANSWER and FINISHED, for one invocation, and ISOLATED. With [822](822-cold-nodes-accepted-more-than-they-could-finish.md) too, seed 526 then kept every promise.

## Cost

For about a minute after a start, a refusal in a flood can take 2 s, during which its client cannot try another node. Held refusals may take a sixteenth of the memory for invocations.
A node that is catching up can notice a new leader 0.4 s later.

## What was tried against it

A second reader checked that a refusal is held only after it has given back its place in the slow start, and that triggers are not held. A cluster that starts without functions is not cold once it is ready.
