# The checker took a node's word for when it owed an answer

> Bug, [testing](areas/testing.md).

## How it showed

Every campaign passed while a restarted cluster could wait for its witnesses for minutes. No wait was ever late, an internal error was an allowed reply, and nobody timed a trigger.

## Cause

A fault was logged as lasting until its nodes said that they were ready, and nothing was due during a fault. Other allowances had been added one by one, each wider than its reason.

## Fix

A fault ends when it is undone. What a node says can shorten its time to come back, and never lengthens it past a fixed limit. `WitnessWait` works out the two waits of [journal 158](158-what-cannot-be-told-apart.md) from the faults alone, and the report names them.

| Allowance | Now |
|---|---|
| Impaired until ready, or until settled | At most 10 s to open its port, 20 s to be ready and 60 s for a destroyed disk |
| An island is exempt, even if its faults did not overlap | Excused by name, while it exists, and for ANSWER as well |
| ISOLATED skips the time between faults, and one side of a cut | Both are judged |
| ISOLATED skips any second with saturated cores | Only for a minute after a node's start, and those calls are counted |
| A starved node anywhere excuses every failure | Only in a shard whose majority needs it |
| An outage at any time in an invocation's life excuses its failure | Only one that lasted until 10 s before it was last seen pending |
| Flipped bits and a nearly full disk cost a node its place in a majority | They do not. A full disk must serve reads |
| 500, a dropped connection, a death on a full disk, a logged error | Violations |
| A node with any fault but a cut may take any time to reply | Only a stopped or starved one |
| `disk_full` and `version_gone` are always allowed | Only beside a full disk, and after 90 s |
| TRIGGERED checks neither time nor order | Triggered invocations are timed, and must not overlap |

These stay, because without them the check would be wrong:

- **ISOLATED's first 10 s, its 99%, and PROGRESS's 99.9%** are the promises as they are worded. A few late calls are tolerated because fewer than 100 calls cannot show a 99th percentile.
- **12 s for 10.** The time is taken at a client that shares its host.
- **A newcomer counts among a shard's nodes.** It may be a fourth voter before the map says so, and four need three.
- **A `failed` invocation has status 500.** That is the definite failure of the first promise, and FINISHED and PROGRESS judge it.
- **An event's wait on busy nodes is not timed.** We did time it at first. Seed 10003 then showed one shard's queue running in order and a minute behind, on saturated cores, which is what [triggers.md](../docs/triggers.md) says of background work.
- **The audit asks again after a 404,** since a send without a reply [can be accepted later](../docs/limits.md#what-the-design-cannot-do). **The best-fitting rival is taken** only where no reply says which won. **A failed look-up counts in its own stretch,** since the invocation may have ended unseen before.

These stay for lack of time, and can hide a bug: a partly cut node counts as away; listings, large uploads and stalling downloads are not timed; 404s, 412s and listings are not compared with one another; a heap may grow by a quarter in a long outage; and `chaos record` does not see the map.

## A second reading

Somebody who had not written the change compared each rule with the checker before it. Two had become milder, and were undone:

- **An island was excused from ANSWER, FINISHED and PROGRESS,** and before only from ISOLATED. It is so again, whatever the table above says. A long island can therefore fail a campaign, which shows a known issue.
- **An outage that ended up to 10 s before a call was sent excused its failure,** if nobody had seen it pending. Only an outage in its life does.

| The rest | Verdict |
|---|---|
| Saturated cores for a minute after a start | Stricter. Saturation used to excuse any call in a short fault, and calls between faults were not judged |
| The narrowed rule for triggers | Stricter. They were not timed at all |
| The three fixed limits, and a reboot with too many away | Stricter. All of that time was excused, as a node that was not ready |
| Lock waiters and closing buckets | Only the new traffic has them |
| `HandMade.SILENCE` | Right. Its cases mean a client that gave up, and a dropped connection is now a violation |
| The changed cases of `IsolationChecksTest` and `ObjectChecksTest` | Each demands as much or more |

`CampaignTest` and `OutageCampaignTest` can fail on a machine that is loaded enough, since a node now has only 10 s to listen before the 30 s run. At a load of 200 on 32 cores they passed, with 9 s and 22 s as their longest waits.
But `CampaignTest` then judged no call for ISOLATED, since all were excused for saturation. `RaceCampaignTest` judges no time, but does judge REPLICATED and logged errors, which load could upset. It passed there too.

## Test

`ExcusesTest` has a hand-made history for each rule. They use new fields of a fault, and were not run against the old checker. A death on a full disk and a logged error have no test of their own.

## Cost

A campaign on saturated cores can now fail for slowness that it used to excuse. `faults.jsonl` has three more fields, which may be left out.

## What was tried against it

Another reader checked the easings that were undone in `AdmissionSimulationTest`, `SqliteTest`, `TriggerSimulationTest` and `OverloadTest`. Each change only tightens a bound, adds rounds or seeds, or forbids a logged error.
`ForkOnAClusterTest` and `BigHeapTest` still run with reuse off. The first passed once with it on.
