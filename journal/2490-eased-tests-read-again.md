# Eased tests, read again

> Bug, [testing](areas/testing.md).

A review had listed the tests that were eased or deleted since 9bf91d57. Somebody who changed none of them held each item of that list against 009db39a.
This is from reading alone, and no test was run. The list came from the journal and the names of deleted tests, so it may miss some.

## Still weaker

| Test | What it does not check |
|---|---|
| `LastCopyTest` | It still [lists its bucket first](1546-one-procedure-for-a-revival.md). No test on real nodes revives a cluster before a shard's first election |
| The storms of the simulation | `Seeds.USUAL` is 600, where it was 4,000 |
| Silences of a home | Most calls must succeed. The check that none times out failed when it was new and stays dropped, since that was never promised |
| `SlowShardsTest`, triggers | `aTriggersWorkGoesOnWithinThePromisedTimeWhileCommitsStaySlow` is still gone, and so is `itDoesGoOnOnceTheyAreQuick`. Their half-done work cannot arise since writes commit together. But the known issues still say that triggers wait for slow disks, and no expected failure shows that |
| `SlowDisksTest` | `aGroupKeepsItsLeaderAndItsPaceWhileEveryAppendTakesSeveralElectionTimeouts` is skipped if the lead is lost while the leader has been slow, swamped or flapping. On a busy machine it can miss a regression. 9bf91d57 did not have that check |
| The campaigns' `CommitsInFlight` | It still excuses a call at any key that a dead home may hold, which is [too kind](1591-campaigns-check-one-moment.md) if a client has walked away. Such a call may be late, and if it fails it does not count against the share that must succeed with a majority |
| Turns | No test was found in which a waiter is cancelled or dies and its shard is then seen to have no reservation. Parts are covered: in `TurnQueueTest` a waiter without a turn never looks at its key and holds nobody up, and in `StagedRowsTest` a dead holder's reservation ends after one lease |

## As strict as before

| Test | Today |
|---|---|
| `OutageSimulationTest`, seed 77,004,836 | It has shared keys and the limit of 99%, and is no longer expected to fail. The journal does not say why it failed, or why it passes now |
| `SlowShardsTest`, the easier case | `evenIfThatTakesTenSeconds` runs both with and without a planned write |
| `OverloadTest` | It floods with told appends as well as blind ones, and asserts what it did at 9bf91d57. Then as now, one accepted call is enough to pass |
| FINISHED | The name is gone. A script that fails and lists any write breaks ATOMIC, whether or not its shards were reachable |

The other lost check of `KeyQueuesTest`, that one key's pace says nothing of another's, went with the class that estimated a pace.

## Restored as expected failures

| Tests | Compared with 9bf91d57 |
|---|---|
| `LongOutage`'s 99% for each seed | It is `callsThatContendForKeysAreOnTimeInEachOutage`. While that fails, shared keys are held to 99% only over all seeds together, in three chosen seeds and in the hour's outage |
| Four restores and `twoOfThreeNodesServeAfterAPowerCut`, in `WitnessLimitsTest` | The same, but for a renamed class |
| Five of damaged media that pass and three of whole media that are refused, in `TranscodeTest` and `UnusualPicturesTest` | The same bodies |
| The JVM engine's limit in `ColdCodeTest`, the full disk in `OutOfRoomTest`, and the key in `CatalogTest` | The same bodies |
| `soIsOneWithSignatureVersion2` | The same, as `aUrlThatWasSignedForTooLongWithVersion2NeverWorks` |
| Two of a revived home, in `InvocationLedgerTest` | Rewritten for today's ledger. One asserts that the id is not accepted again, where it counted writes. The other has a plan in place of an intent |
| The era of a second revival | It is `aRevivalThatKnowsNothingOfAnEarlierOneBeginsALaterEpochWhateverItsLane`, since an epoch has no clock |

So all twenty deleted expected failures that the list names by their bugs are back.
