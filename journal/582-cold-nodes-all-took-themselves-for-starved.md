# 582. Cold nodes all took themselves for starved

## How it showed

Seven nodes restarted under load on two cores. Within 20 s all five storage nodes that were up said that they were starved, and they stayed so for over 30 s, though they soon lagged by only a few milliseconds.
In that run about 90 invocations were given up on after 8 s without a second attempt, eight of them after writing. Two outcomes were late because every node that was asked answered 503.

## Cause

A node is starved if it lags alone and gets under 0.4 of a core. Cold nodes stall while they load code, each at other moments, so each in turn lagged alone. On a host that crowded no probe finds half a core, so the verdict stood.

## Fix

In its first minute a node is starved only below 0.18 of a core. That still covers the shares of 0.04 to 0.15 [for which starvation was made](78-a-starved-node-does-only-consensus.md).

## Test

`LagTest.aThirdOfACoreStarvesOnlyANodeThatHasHadTimeToLoadItsCode`, which fails without the fix. [Journal 509](509-cold-nodes-end-invocations-late.md) has the runs.

## Cost

A node that really gets 0.18 to 0.4 of a core is only swamped for its first minute, and so still serves its clients, slowly.
