# A sound candidate never waited for a slow disk's vote

## How it showed

The author of [entry 1081](1081-a-slow-candidate-was-never-elected.md) found it by reading. A fixer staged it: nobody was elected within 60 s.

## Cause

The third holder answered, and so seemed to make a majority, but it refused its vote. The candidate waited only a second for the slow one's, and began another term.

## Fix

A candidacy that has lasted 3 s waits 10 s in each further round if any voter has a slow disk. Waiting from the start would have held up every split vote between two sound nodes. What a vote needs before it counts is unchanged.

## Test

`SlowDisksTest.soDoesOneWhoseThirdHolderSeemsWellAndNeverVotes` timed out without the fix.

That entry's long outage is **still open**, and now has a test that is expected to fail: `aShardWhoseSlowDiskHasTheLongestLogServesSoonAfterItsLeaderStalls`.

## Cost

Sound nodes that split their votes for 3 s beside a stalled disk can wait 10 s for the next round.
