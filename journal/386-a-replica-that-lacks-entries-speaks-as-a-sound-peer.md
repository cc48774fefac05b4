# A replica that lacks entries speaks as a sound peer

## How it showed

It was found by reading, and has not been seen. It matters only if both copies of a write are already gone.

## Cause

`Raft.progressAsPeer` asks whether a replica has all that a discarded predecessor promised, but not whether it has all that its witnesses remember. A restarting peer may so take
its shortened log as proof of what was committed.

## Fix

None was tried.

## Test

None was written, for lack of time.

## Cost

None.
