# Recovery compared two machines' wall clocks

> Bug, [invocations](areas/invocations.md).

**Found by** reading, after [a wrong clock had starved a key's rivals](2360-a-wrong-clock-starved-other-gateways.md).

**Cause.** Home compared a request's date with its own start, to count a first election against the call, and with its own boot, to excuse an attempt that a power cut had killed.
A gateway that was ahead made an outcome late, and one that was behind had attempts excused.

| Option | Verdict |
|---|---|
| Count the restart against all that a replica finds when it first leads | That includes the sends that waited for this very election |
| Store each acceptance's log index, and compare it with the log's end at start-up | Exact, but it changes the ledger's rows, and says nothing of boots. Not built |
| **Compare readings of `RankClock`** | Chosen. A node's start and boot are that clock's reading less times that its own machine has measured (`Uptime`) |

A restart of all nodes founds that clock anew on their dates. A reading from the future is therefore from before it. What is left: if the foremost wall clock is set back during such an outage, by just about the outage's length,
an old call passes for a new one. If it is set back by more, that power cut is counted as one of the call's five attempts.

**Tests.** `SlowShardsTest.orWhoseGatewayHadAClockThatWasAhead`, which was expected to fail, and `RankClockTest.aNodesBootAndStartKeepTheirAgesWhenAPeersClockIsAhead`. Neither has real nodes.

**Cost.** A retry's `boot_millis` is now a reading of the shared clock. One that was stored earlier is a date, which differs only by the clocks' error.
