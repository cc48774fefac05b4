# Appends that are told their numbers share a turn

> Decision, [invocations](areas/invocations.md).

## The problem

`dw_append` returns the new version and size, so its key is checked, and [rivals take turns](1512-rivals-take-turns.md). With 64 callers that each made a thumbnail and then
appended to one key, every call succeeded and every number was true, at an eighth of the old rate. No call was run twice. A turn simply lasted four log entries: plan, stage,
decide and apply, each of about 20 ms on this busy host.

## The options

| Option | Entries in a row for each call | Verdict |
|---|---|---|
| Resume from the effect that conflicted | 4 | There were no conflicts to resume from, since the turn is taken at that effect |
| Hand the turn on at the stage, or chain each row on the last | 2, or 1 | Still one call for each entry's time: 50 a second here |
| Append blindly, and give the function its numbers after the commit | 0 | The rest of the function could then fail or write, after its commit |
| Invent numbers, or see whether the module uses them | 0 | The first is wrong, and the second does not help a caller that prints them |
| **Predict the numbers, and let the append decide its round** | **Many calls to an entry** | Chosen |

An append's length is known at its effect. So the key's leader can say at once what it will make if all before it commit. The caller ends, plans its round and stages its
other keys beside everybody else. Only the appends themselves must be in order, and they are all at one shard, where many fit in one entry. That needs the append to be the moment of
the commit, since a decision at each caller's home would again have to wait for the last. A direct round is decided in that way already, and now may have staged keys too.
Their rows name the deciding key, and whoever meets one asks that key's shard.

No commit relies on the line. The write checks the size as well as the version, because another append can make the predicted version with another length.

## What failed

- **Callers that also shared their output key fell to 0.9 calls a second,** and 50 of 72 ended as `conflict`. A later one staged the output first and waited in line behind an
  earlier one, which waited for that row. A caller now names its other keys, and gets no place while one in line has any of them. All then succeed, one at a time, at 7 a second.
- That needs all of a caller's keys to be known at its append. So a function that has another effect afterwards is run again with a turn of its own, and its later calls on that node take one at once.
- By reasoning, a hedge would have taken a second place and broken the line when it lost. All attempts of one send now share a place.

## Result

Three nodes on four cores of a host with a load of 100 to 190, 64 callers, runs of 12 to 20 s that alternate with 9bf91d57's. Calls a second:

| Source | 9bf91d57 | With turns | With the line |
|---|---|---|---|
| A JPEG of 2 KB | 77, 83, 80 | 11, 10, 8 | |
| The same, later | 101, 147, 127 | | 90, 143, 123 |
| A JPEG of 2.3 MB | 53 | 10 | |
| The same, later | 98, 75, 78 | | 60, 74, 101 |

That is 89% to 97% for the small one, and 62% to 128% for the large one, 94% over its three runs. Both versions now keep the cores busy, so the spread is the host's.
No accepted call failed, and every version and size was true. With the large picture, admission refused 27 of 2,922 sends, and 5 of 3,111 at 9bf91d57.

## What it costs

A caller that fails, or takes over a second after its append, makes those behind it run again from their starts. While the deciding key's shard is down, the round's
other keys are blocked. Functions that go on after their append, or share another key, still commit one at a time.
