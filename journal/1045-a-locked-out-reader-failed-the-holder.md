# A reader that was locked out of a new database failed the lock's holder

> Bug, [continuations](areas/continuations.md).

## How it showed

The checker of the promises read a new SQLite database while another call held its lock. The holder failed as `conflict`. With two databases, half of its transaction was saved and both stayed locked.

## Cause

SQLite opens a database with `O_CREAT` before it locks, so the reader saved an empty object. The holder's save required that there be none.

## Fix

If that save fails while the run holds a lock, the object is looked up. If it is empty, the file is saved on the condition of that version. So it is if the holder meets the empty object before it writes, which the first try at this fix missed. Anything else is still a `conflict`.

## Test

`SqliteTest.aReaderOfANewDatabaseNeverFailsItsWriter` runs the reader before each of the writer's effects. It failed without the fix.

## Cost

A look-up and a second write in that case, whose bytes count against the limit again. A continuation has one more flag for each file. An empty object that a client has put there meanwhile is overwritten too.

## What was tried against it

On six nodes, four calls at a time added to a missing file in five ways, while a client also created it empty. Under one lock all 240 succeeded. With a folder each, 65 of 240 succeeded and the rest were `conflict`. No update was lost.
