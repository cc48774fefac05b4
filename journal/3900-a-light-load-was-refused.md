# A light load was refused on starved nodes

> Bug, [load](areas/load.md).

**The problem.** `CampaignTest` failed in CI: between faults 8 of 75 calls were refused, at about three calls a second for each node.

**The cause.** Three campaigns ran at once on seven crowded cores, and the controller printed its state at each refusal, at most 20 times a second. A lag of 10 ms was taken as proof of a flood.
Starved nodes lag 30 to 500 ms at any load, so they lost all trust, and their bound fell to its least: 17 small calls. Each refusal brought resends, which halved that.

| Rule | Refusals printed in three campaigns | Their verdicts |
|---|---|---|
| As it was | 2,676 | Two passed. In one a call failed on a contended key |
| A light load is always admitted, and only a flood costs trust | 2 | **All failed:** GETs took 12 to 15 s just after every node had restarted |
| And a node is untrusted from its start, and gains no trust while it lags | 546 | **All failed:** up to 48 of 509 accepted calls timed out, with 60 unfinished on each cold node |
| And a light load only until 32 calls are unfinished | | Two ran. No refusal between faults, but 2 and 3 accepted calls failed. The old rule beside them failed just as in CI, with 11 of 43 refused |
| And only until 8 are, while the node lags 100 ms | | Chosen |

**What the second row showed.** A node that is not ready yet serves as a gateway, and its slow start began only when it was ready. Lag had hidden that hole. Without it, a cold node took over 100 calls that had waited for it.

A load is light while it asks for under a quarter of the cores, or half of one, with each call counted as 20 ms at least.

| Not chosen | Why |
|---|---|
| A least number of unfinished calls, at any load | A flood of transcodes would have it too |
| A least rate of admitted calls | It would hold in a flood too, and drown a node that is ten times slower |
| A light load for each flow | A flood makes hundreds of flows |

These nodes were far more starved than in CI: they took 25 to 55 s to become ready. Every call that failed had been accepted in that time.
