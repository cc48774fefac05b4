# The simulator could not see slow commits

> Bug, [testing](areas/testing.md).

**Found by** a review of why four attempts had not made outcomes punctual. A simulated message took 0.2 s at most, commits took no time, and a heartbeat accepted every send that was not in a queue.

**Change.** Each simulated shard has a log with one entry in flight, so a command takes between one and two commits. A command whose caller gives up is committed all the same.
Attempts run on the simulated clock, report by the real `ContestedFunctions`, and are cancelled as real ones are. Each node measures commands with the real `CommandTimes`.
`SlowCommits` sends 120 calls at four a second, and turns the commits slow after 5 s. All figures in the entries that follow are from ten seeds of it, so of 1,200 calls.

**A wrong start.** The first version reported every 400 ms, where a node does so every 200 ms. A fifth to a third of contending calls then failed, whatever we changed.
That was a fault of the simulator, and also showed [a real bug](2652-a-late-report-got-a-queueing-call-accepted.md).

**What it still lacks.** The gateway's wait for a claim is a polling copy of `Submitter`'s. The line of appends is a stand-in that never queues. There is no router, election, hedge or async client in this workload, and disks have no bandwidth.

**Test.** `SlowCommitsSimulationTest`.
