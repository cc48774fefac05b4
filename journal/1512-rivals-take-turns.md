# Rivals take turns at the key's leader

## The problem

N calls that each read a key and write it all conflict but one, and so cost N² runs.

## The choice

The key's leader keeps a queue in memory, and looks the key up for whoever's turn it is. Nothing relies on it, so a new leader starts with none.

I first meant a turn to end by a message from whoever applied the holder's write. But a write can be applied by a reader, by the leader's own sweep, or inside a
command of its home, where no client sees it. So a turn ends when the leader's replica shows any new version of the key. The first in the queue looks for that each millisecond.

In `TurnsTest`, 32 rivals on four nodes each commit at the first try. Without the queue that test fails.

## What a turn cannot do

64 callers each made a thumbnail and then appended to one key with `dw_append`, which returns the version and size. Three nodes shared four cores of a busy host, where a plain put took 19 ms.
Each figure is from a run of 15 s.

| Calls a second | 9bf91d57 | With turns |
|---|---|---|
| From a JPEG of 2 MB | 72, 76 | 8, 10 |
| From one of 25 KB | 80 while cold, 143, 152 | 9, 11, 10 |
| The shipped `append` alone, which is now blind | 267 | 179 |

Every call succeeded, and every size was true. But a turn spans four commits in a row: plan, stage, decide and apply. Handing it on at the stage would leave two,
and chaining each row on the one before would leave one, or 50 a second here. Neither reaches 80% of the old rate, so neither was built. Only a queue whose writes share log entries can.
