# Tests that had been eased

> Bug, [testing](areas/testing.md).

**Found by** an outside review of the known issues, which compared the tests with those of a37c69a0.

| Test | How it was weaker | Now |
|---|---|---|
| `DocumentsTest` | An expected failure could stand for a limit. So 18 bugs had left the known issues, which then said that none loses a write | It has its old assertion. Those bugs are known issues again, and each limit has its argument |
| The page of each feature's promises | It was deleted | It is back |
| `TriggerCheck`, a late call | Any delete excused it, even a refused one | Only one that was saved or is in doubt does. `ExcusesTest` shows both |
| `TriggerCheck`, a missed version | A later delete excuses it amid faults | Unchanged. A call commits nothing once its object is deleted, and a retry may change the order of calls, so the old rule would reject right histories. Objects that are never deleted are held to it |
| `OutOfRoomTest` | Its new case waits until the leader knows of both full disks | A second case writes at once, and holds each kind of reply to its meaning. That write cannot be made to fail for certain, since a leader learns of a full disk only by asking it |
| `OneEntryTest` | It skips a cluster's first 12 s | A case bounds the commands of its first calls. They take one more, for a note that no holder can yet vouch for |
| `SimulatedCores` | It became kinder with no check by somebody else | [4290](4290-the-release-checked-from-outside.md) has that check |
| The storms, and `CommitsInFlight` | Fewer seeds, and a wide excuse | Both had been restored, in a0067ba71 and f3d816fde |

## Checked by somebody else

One tester held the rows above against a37c69a0, and found no assertion weakened. `TriggerCheck` and `OneEntryTest` remain weaker than they were there, for the reasons given. With cores of their own, tests no longer meet crowded ones by chance.

Another read all 82 test files that the same day's fixes had changed, and found four weaker.

| Test | Change | Now |
|---|---|---|
| `OutageSimulationTest` | An expected failure had begun to pass, and was given other seeds and a wider window | Its old form is back, as a test that must pass, and 3,000 further seeds passed it too. The wider one stands beside it as the expected failure |
| `MpegStreamEndsTest` | Its split stream had lost its video | A second case has the video, and the same tolerance |
| `AdmissionControllerTest` | Its overdue hot object is one that cannot spread | Left, since the old form demanded [the bug](5401-calls-that-waited-for-a-slow-shard-got-others-refused.md) |
| `LogSegmentsTest` | It no longer stages its race | Left, since the thread that raced is now ended when a log opens |
