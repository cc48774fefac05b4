# An independent check of the new work

> Decision, [testing](areas/testing.md). Do the promises hold with the new witnesses, admission, triggers and scripts, and are the changed tests as strict? No write was lost or repeated. Slow disks can still make other calls late. One lost test is back, and two allowances are narrower.

Witnesses, admission, the disk scheduler, hedging, dry runs, shared computing, triggers, renditions, JavaScript and the compiler were all changed at once.
Someone who wrote none of that listed the promises again, ran campaigns with new seeds, and read every change to an existing test. Each campaign ran once, on a
virtual machine of eight cores. [2141](2141-the-checkers-rules-in-full.md#what-they-showed) has the last round.

## The first round, at dc73aca0

Of 24 campaigns, 17 kept every promise. None lost or repeated a write, or returned a stale or wrong byte.

| `./driftwood chaos` | Seed | Broken | The same seed at 06b044e9 |
|---|---|---|---|
| `--traffic throngs --minutes 4` | 9101 | FINISHED 343 times, after two restarts of every node | Kept |
| `--traffic hot_key --minutes 3` | 9114 | FINISHED twice | Kept |
| 19 storage nodes, with restarts of all, churn and splits | 9111 | FINISHED 58 times. Sharing eight cores, they took themselves for starved | Kept |
| `--faults cut_partly --minutes 4` | 9116 | ISOLATED twice, with 98.2% on time in all | Not run. [A relay](121-a-follower-relays.md) came later |
| `--traffic transfers`, with bad disks and cuts | 9107 | ISOLATED three times, by six or seven calls, each during a partial cut | Not run |
| `starve_mildly`, bad disks and restarts, with renditions | 9115 | ISOLATED once, by six calls | Not run |
| The probe in JavaScript, with `--engine jvm --traffic throngs` | 9113 | RIGHT_RESULT twice for `cpu_limit`, FINISHED 27 times, PROGRESS at 93% | Not run. With the native engine it was kept |

The others were the viral, routed and triggers loads; old, empty and damaged disks; `starve`; outages of racks, a shard, the map and a disk; 3, 4, 19 and 20 storage nodes;
growth to 24; one client a second; the JVM engine; JavaScript under three loads; and renditions under cuts and full disks.

[A bound on the backlog](130-a-bound-on-the-backlog.md) and [new time after restarts](131-short-outages-and-restarts.md) then cured the first three rows. Of nine campaigns at 06b044e9, two
broke a promise. `starve` with seed 9124 broke ANSWER eight times, with up to 49 s. The three that we looked up were under 0.04 of a core, which is below the stated least share. `transfers` with seed 9128 broke ISOLATED,
because nine calls got 429 while nodes restarted.

- **A partial cut was not isolated.** Calls at healthy nodes waited 3 to 5 s, because the cut node went on leading for gateways that could not reach it. This is not new: ccb55c6 had 96.9% with the
  same seed. Plain campaigns seldom show it, since they make about one such cut, and judge only what follows its first 10 s.
- **The JVM engine is too slow for scripts that loop over bytes.** One turn of the probe's loop took about 20 µs, even in the quickest tenth of its calls, so a megabyte uses up the CPU limit.

## What campaigns had not covered

**JavaScript.** `functions/chaos/probe.js` follows the same scripts as the probe in C. Build it over `build/chaos/probe.wasm` before a campaign, and delete that file afterwards.
It has no live state, and its plain write is a conditional one that is repeated, since a script is not told the version of a blind write.

**Renditions.** A separate client, which is not kept, overwrote and deleted five sources during campaigns. It fetched their renditions at every node, directly and through a pointer, and
compared each reply with the writes that had returned or begun, and each ETag with its bytes. All 26,546 fetches of three campaigns were right, or got an explicit error or no reply. With the sabotage
`read-without-the-look-up`, 102 of 935 were stale, so it can fail.

**The sabotages** were all caught, seven of seven, at dc73aca0.

## The changes to existing tests

| Change | Verdict |
|---|---|
| `PowerCutTest` no longer starts four of six nodes by themselves | The proof holds. If any node and two others may be a running half, a start must hear four of its five witnesses. But users lose something, so the first promise now says so |
| ISOLATED exempts an island of two, and `HandMade` has a fifth node | Justified, and the fifth node keeps the older stories judged. It is wider than the island, because a node counts as away until 10 s after its fault is over: 118 of the first 127 exempt calls were on time |
| `WitnessRulesTest`, `WitnessProtocolTest` | As strict. The tests that went were for rules that went. One loop had been cut to 12 nodes, and is whole again |
| `DeadShardTest`, `WatchTest`, `KeysAndGrantsTest`, and the simulator's excuse for an old disk | As strict or stricter. A URL that oversteps its key is now in `RenditionsTest` |
| The tests of disks, heat and sharing that were replaced | Each old subject has a new test, going by their names. Two tests that count reads now turn sharing off, which is right |
| `LinesTest` and `AdmissionTest` were replaced | One case was lost: a closed loop in which the wait for a thread is the only signal. `SchedulingDelayLoopTest` has it again with the same limits, and passes |
| `REPEATED_OUTAGES` was eased after it failed | That hid real misses. Of 1,000 schedules, 2 failed with outages of 4 to 9 s, and 4 with six outages. Both are cured. **If the home's holders can still be heard, 370 fail** after writing |
| `PREDICTABLE_WRITERS` was eased after it failed | Its functions' reported CPU time was wrong, and is rightly mended. If the dead shard's holders can still be heard, 6 of 1,000 schedules strand too many calls |

## The checker's own allowances

| Allowance | Verdict |
|---|---|
| A deployment may get 409 | It could always. Now another deployment must have been able to overtake it |
| Five late calls | They passed even if they were all that was judged. Now five pass among 20 or more, and two always |
| On time means 5 s in the suite | Kept, since no test may measure speed and a refusal still counts. `OutageCampaignTest` now also fails if no call was judged |
| Without a map, two impaired racks excuse every shard | Kept. Only `chaos record` lacks the map, and the rule cannot be narrower without it |

## The simulator

Excusing attempts at silent shards left two workloads without any `too_many_attempts`, which `SimulationTest` demands. Even before, one of them had reached it once in 8,000 storms. Losing the excuses in
half of the storms did not bring it back. Now one storm in 16 has a function whose attempts all vanish, and each of those workloads reaches it about 70 times.

`LONG_OUTAGE` misses isolation by a call or two in about one schedule in 1,000, none of them the suite's. In those that we traced, admission refused a client's only send, or a queue delayed it. The test of an hour's outage fails with
`-Dsimulation.first=9100000`, and there the test is wrong: its idle spell meets the hourly expiry of records in healthy shards. We left both as they are. The simulator has no wait for a thread and no starting
node, so it exercises neither the bound on the backlog nor the new ages after a restart.

## The last round

Thirteen campaigns ran on 8c82b93b, and five on e41db650, which adds the relay. Two broke a promise, and neither is mended.

- **Slow and stalled disks, seed 9149, broke ISOLATED twice,** with 96.5% on time in all. Sixteen calls got 429. At dc73aca0 the same seed broke it in the same two faults, with 98.5% and no 429 in either.
- **Routed, seed 9144 on e41db650, broke REPLICATED for one object,** which four nodes held and served during the audit. The logs show a move from s1 to s4 that ended, and s1 deleting its replica.
  Ten seconds later the group was changed back to its old voters, s1 among them, and moved again. **We do not know why, and it needs a diagnosis,** since it named a voter that had deleted its replica.
  A node with an old map may have led it, as s0 had just been cut off one way. No write was lost. The campaign's options were
  `--traffic routed --minutes 4 --faults cut_partly,cut_one_way,cut_leader,pause,kill_leader_after_write,split,old_disk`.

The separate client fetched 18,898 more renditions, and none was stale or wrong. The sabotages, `starve` and a flood were not run again on these two commits.
