# Ratis stays, again

> Decision, [replication](areas/replication.md).

[1704](1704-what-ratis-costs.md) gave Ratis only its own frames. A later profile of a37c69a0, on six nodes and eight cores, charged it with its messages and wake-ups too, and
found that each log entry cost 10 ms of a trivial call's 31. So the question was put again. The gains below are estimates from that profile and from a prototype, and none was built.

| Option | Gain for a trivial call | What it would risk |
|---|---|---|
| Fewer entries, and [fewer rounds for each](3400-holders-are-each-others-witnesses.md) | 14 ms, measured in a trial | Fewer rounds turned out to lose writes, and were dropped |
| A Raft core of our own, with today's files | 3 ms more, which is 2% of a phone's call | Every saved write. It needs about 5,000 new lines, and could repeat any of the 111 bugs that the journal lists under saved data |
| Also one log and one store for each node | 0.3 ms more, since only one entry in eight would share a sync | Every log and table is rewritten, splits lose their hard links, and one damaged file costs twelve replicas |
| Another library | 0 to 1 ms | Every log is migrated, and the gate for old disks is written again |

Ratis stays, with a log for each replica. Ask again if slow disks become the usual case, since only they argue for one log, or if a user needs entries that overlap.
