# An outside test of the changes since 30149166

> Decision, [testing](areas/testing.md).

Somebody who wrote none of them read them, and recorded what clients sent and got under faults. No lost write, doubled effect, stale read or refused call that ran was found.

## Recorded runs

Six storage nodes and one compute node ran on five cores, which other work shared and kept 91% to 100% busy. Each run had 7,000 to 22,000 records.

| Commit | Faults | Result |
|---|---|---|
| 449f9a4d | Mixed, kills, pauses, cuts, hand-overs, splits | All held |
| c3fc887c, with a look-up or a resend straight after six successes in ten | Mixed, contention, and kills while `cluster.shard_rate=1` split shards | All held |
| The same | All nodes killed at once, twice | **In two runs, 42 of 709 and 18 of 545 accepted calls failed though their shards had a majority.** The four that were looked at timed out just after a cold start. Neither free cores nor older code were tried, so the cause is open. The longest wait was 29.7 s |

The checker was older than the rule that a trigger commits nothing after a delete, and reported such versions as missed. In these runs it excused a version only if a later delete of its key began within 30 s. The longest gap was 6.2 s. In the last run two more versions were missed, which a delete in doubt followed after 40 s, of which the cluster was down for 29.

## Only read

The kept trial run, put-off applying, the log's checksum, TLS records, forwarding, notes of early runs, linked chains, awaited pages, map differences and repeated refusals. No run had TLS or a power cut, and the new decoders were not looked at.

- A hedge is not among an id's five attempts and one early run, so a function that kills its nodes can kill one more for each hedged send. It was so before.
- A forwarded call's age starts again at the peer, and its look-up comes on top of its wait. So its reply could take over 30 s while its home is down.

## Tests that changed

| Test | Verdict |
|---|---|
| `AdmissionSimulationTest` and its neighbours | Weaker. Part was restored, and [3623](3623-gateways-shared-a-full-cluster-unevenly.md) names the rest |
| `TriggerDispatcherTest` | Its case of a walk beside callers went with the rests that it tested |
| `VersionHistoryModelTest` | Stricter, but for its last check, which now waits for several turns |
| `TriggerCheck` | Stricter, but any delete of an object, even a refused one, now excuses a late call |
| The simulators, `KeptDeletesTest`, `OldDisksTest`, `RetiredCopiesTest` | As strict or stricter |
| `FullDiskTest` | It failed once. By the logs, filling one disk released the first test's kept deletes, which then emptied the second disk that had been filled. Each test now has its own cluster, and the same assertions |

[Entry 3820](3820-kept-deletes-and-the-room-they-free.md) has the faults of kept deletes.

## Tests that failed once in a full run

Each was a race in the test, and the product was right. Only the first was read by somebody else.

| Test | Cause |
|---|---|
| `LogSegmentsTest` | Its set-up did not wait for the third replica to open |
| `ChangingSizesTest` | A player hung up, and the file server's complaint came before the JSON |
| `OneEntryTest` | A plain key's last command now follows its answer, and was counted with the next series. Its new case counted entries, which depends on the pace of calls, and now counts commands |
| `ExactlyOnceTest` | A disarmed tripwire armed itself again on a restarted node that loaded the class later. By the log, the second attempt went on just as the debugger left |

`LogSegmentsTest.aReplicaClosesThoughItsLogFailsBeforeAllThatIsCommittedIsApplied` failed once too, since no thread came to wait for the applier. That was not reproduced in 55 runs. By reading, a follower that has put off applying,
or has only just opened, is not inside an entry when it closes. The test now waits until it is.
