# The release, checked from outside

> Decision, [testing](areas/testing.md).

Somebody who wrote none of the server listed the promises, recorded what clients sent and got under faults, and judged the record. **No wrong result, lost write, doubled effect or leaked secret was found.** **The promises of time were broken in 6 of 10 campaigns after the last change,** and in 4 of 12 recorded runs.

## What is checked

The checker of [entry 3821](3821-an-outside-test-of-the-redesign.md) judges linearizability, once-only writes, atomic commits, refusals, triggers, the catalog and the 30 s. Every run now also has these:

| Feature | Promise |
|---|---|
| Workflows | An accepted one is found, ends and keeps its end, and a refused one never runs. Each step commits once, whole, in order and with its heap, through children, sleeps and cancels |
| Fetches | A call gets its own reply and keeps its `Idempotency-Key`. A refused one sends nothing. An `afterCommit` request arrives exactly if the call succeeded |
| Secrets | None is in a reply, a log or a node's file. No old value is sent once a change has returned |
| Origins | With an origin that throttles, stalls and breaks off, no object is 404 or returns after a write. The origin is only read. After `copy_rest` every key is read with the origin down |
| Intermediates | A thumbnail is never of a replaced or deleted photo |
| Kept deletes | `undelete` brings back every delete with its bytes |
| Locks | No write comes between a function's read of a key and its write of it |
| Forwarding | Calls without an id, or with `first-send`, write once. A key that only reads gains no rights on the way |
| Erasing, in its own run | Nothing erased is read or undeleted, neighbours and later writes stay, and once it is `done` no file has the bytes |

Two forged histories, a deleted key that returns and an origin's object that is 404, were caught. The other new checks were not seen to fail.
No run of this checker has TLS, a power cut, a revival, versioning, jobs or presets.

## Runs before the last change

Four storage nodes and one compute node shared four cores with other work. A run has 4,000 to 22,000 records.

| Commit | Faults | Result |
|---|---|---|
| 54b080bd | Every kind of writer at seven hot keys, while their leader is paused, killed, stopped and cut off, and splits. Two runs, on cores that were 55% and 97% busy | Held. No accepted call failed, of 1,724 |
| 54b080bd | Two of a shard's disks without a free byte, while its leader is paused, killed and stopped | **Eight calls waited past 30 s, for up to 70 s.** The rest held |
| 54b080bd | The same with three disks that have 12 MiB | **Four waited, for up to 50 s.** The rest held |
| 1f113279 | A cold gateway forwards to peers that sleep and die. Mixed faults. A flood. Two restarts of all. An old disk | All five held. In the first, 207 sends got 504 because their peer fell silent, and none wrote twice |
| 1f113279 | `chaos --seed 429001`, two minutes | **ANSWER broke twice (35 s), and 4 of 384 calls timed out,** in a run with a power loss and a cold start. That fits [the known issue](3932-accepted-calls-after-a-whole-restart.md), and was not traced |
| 35e3491b | A flood. Pipelined floods on 600 connections | Both held. The second drew only 122 refusals, so its calls were made dearer |
| b9430e94 | Two slow disks. An old disk while a witness rests, on five nodes. Pipelined floods with 13,594 refusals. Cuts | All four held |
| ef7073b5 | 18 erasures during mixed faults | Nothing erased was read. **None was `done` after 75 s,** with `store.keep_replaced=15s`, so the files were not searched |
| c6fa4c3b | 17 erasures, likewise | The same. The nodes' lists of leftovers were shrinking |

Three more runs did not finish: two for a mistake in the checker, and one because its checkout was pulled meanwhile.

**The waits on full disks are a limit that no page stated.** Under 16 MiB a node only reads and votes, so a shard with two such disks can write no outcome. Every call ended once there was room. It is in the limits now.
After each change of leader on full disks, a read of that shard succeeded within 30 s of the node's return.

## Runs after the last change

All are of a162a170. They ran side by side with the regression cases, at a load average of up to 200, each with five nodes on four cores. `chaos` asks for eight idle cores, so they overstate lateness by an unknown amount. None was repeated. The run on the map's group, and those that were cut short, came in a second batch at a load average of 370.

`chaos --minutes 2 --storage 4 --compute 1 --rate 15`. **Every check of safety held in all ten.**

| Seed | Traffic | Broken | Faults that may explain it, untraced |
|---|---|---|---|
| 429010 | races | ISOLATED (56% on time), PROGRESS (2 of 905) | Two slow disks |
| 429011 | mixed | | |
| 429012 | workflows | ANSWER (17 calls, 34 s), PROGRESS (1 of 306) | A power loss and a cold start |
| 429013 | triggers | ISOLATED (13 of 28 on time) | Two slow disks |
| 429014 | hot_key | | |
| 429015 | races | ANSWER (5 calls, 45 s) | Two nodes were left without witnesses for 38 s. Why the checker did not excuse these calls is open |
| 429016 | mixed | | |
| 429017 | workflows | | |
| 429018 | triggers | ANSWER (1 call, 30 s), ISOLATED (50% on time, between faults), PROGRESS (25 of 1,207) | A power loss everywhere |
| 429019 | hot_key | PROGRESS (3 of 1,152) | A restart, and a slow disk |

The outside checker found no wrong answer either.

| Faults | Result |
|---|---|
| Locks, forwarding, mixed, a flood, pipelined floods, kills, restarts of all | All seven held |
| 28 erasures during mixed faults | Held. All became `done`, and no file had their markers |
| Two full disks | **One call waited 46 s,** as above |
| Two slow disks | **Four calls waited past 30 s,** two of them for 36 s, and 26 of 74 bystanders failed or were late. The run at b9430e94 had held. It had another seed, a quieter machine, and changes for slow disks that 28feef00 took out |
| One disk at 128 KiB/s and one dead node of four, then an old disk | **One call waited 31 s, and 138 of 433 bystanders failed or were late.** Each node then needs the slow one as a witness |
| The map's group without a majority | **One call waited 30.1 s, and 6 of 210 failed,** on cores that were about 90% busy |
| Old, empty and recent disks, pauses, splits, hand-overs, uploads | **Cut short by the clock, and not judged** |
| Cuts, joins and drains, a long absence, three full disks, contention, clocks, an island | Not run |

Of 104 regression cases, 101 pass. One of those needed a newer boto3 than Debian's, and was run again with it. Two fail as they always have: a revival that splits a commit, and a HEIC that needs a newer libheif.
**The third is `s3cmd mv` of a folder onto itself, which deletes it.** That is the weaker promise of `SelfMoveTest`, below.

## The two promises to users

- **a37c69a0's manual still runs.** No command, option, route, setting, metric or name of the SDKs is gone. About 60 of its commands and programs ran unchanged against three nodes with TLS, installed from the archive with the old settings file. So did a module that the old release built.
  Not run: systemd, containers, nginx, rclone, the client libraries' samples, the fleet and the benchmarks. `banner.c` was only built.
- **From a git URL,** `demo` and the old tutorial passed in a new clone. It had the machine's cached codecs and compiled functions.
- **Pulling into a built checkout broke every command,** since protoc leaves the classes of renamed messages behind. The launcher now builds from clean after a schema has changed.

## The first script

The archive had only the plain runtime compiled, so a review waited 3 min 50 s for its first script with pictures, and gave up on a restore after 7 minutes. It now has both. One run, with three nodes on four shared cores:

| | Seconds |
|---|---|
| `init`, which deploys nine functions | 29 and 26 |
| The first script with pictures, built and deployed | **2.8** |
| A small C function | 8 to 9 |
| Restoring 12 functions, two of them scripts with pictures, and 23 objects | **25** |

Packing a release compiles one more module of 4 MB, and took under 6 minutes in all on those cores. The archive has 220 MB. The release's test now deploys such a script without a compiler, and fails without those two files. A C function with pictures has code of its own, so it still compiles at its deployment and at a restore. That took the review over 3 minutes.

## Tests that changed since a37c69a0

| Test | Verdict |
|---|---|
| `TurnsTest` | **It was weaker.** Its plain write behind a lock had moved to a test of the table alone, so nothing there showed that a leader consults the table. It has that case again, and `RatisGroupsTest` has one for a command that is sent back. Each fails without its line of wiring |
| `SelfMoveTest` | **Weaker, as the promise is.** A move onto itself was refused for known tools. It now deletes, as in S3, and can be undone for a day. The test is strict about that, with twelve movers in three kinds of bucket |
| `SimulatedCores` | Kinder, but truer: `WorkerPool` does serve the oldest call first. No limit or seed changed, and an expected failure became a requirement. Left |
| `SimulatedNode` | Stricter where it runs the real submitter, with hedges and early runs. Kinder in that its breaker is told of leaders and outages, where it used to probe. That follows the product's interface. Left |
| `SimulatedTurns` | Stricter: it runs the real table |
| `FullDiskTest` | As strict. It allows exactly the files of kept deletes, and a new put must still fit |
| `OutOfRoomTest`, `OneEntryTest` | Stricter, by a case each. Old limits are unchanged |
| `IntermediatePicturesTest` | As strict, at 0.35 dB. Its sources are HEICs, since JPEGs get no intermediate |
| `PlayableClipsTest` | As strict, with one more case |
| The hot object's admission test | As strict: the same sizes, load and three bounds, in two tests |

Since 54b080bd, nearly all changes to existing tests are renames, with the same values. `TransportTest` now requires that a lull closes no connection, where it required the opposite, since that rule is gone. The case of a forwarded call's rights moved whole to `ForwardingServiceTest`. The cases for slow disks that 28feef00 removed had come the same day, with the code that it took out.
