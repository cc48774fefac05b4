# A sole voter showed a reader a write before it was witnessed

## How it showed

It was found by reading [entry 151](151-a-recent-copy-passed-across-a-reboot.md), and then shown in a test. With its witness down, a shard's only voter left a write in doubt but returned it to a reader.
A restore of that disk could have taken it back unnoticed.

## Cause

A sole voter commits and applies an entry as soon as it has synced it. Only the writer's reply waited for the witnesses.

## Fix

After a query has read the state of a group with one voter, it waits until a round has told of all that is committed. It waits after the read, since an entry may be applied between the
barrier and the read. A newcomer cannot know this, and leaves the query to the voter.

Code that reads its own node's replica directly, or is told of each applied entry, still does not wait. No fix or test was tried for that.

## Test

`RebootsTest.aSoleVoterShowsNoReaderAWriteThatItsWitnessesHaveNotHeardOf` was seen to fail without the fix.

## Cost

A read at a sole voter can wait for a round, and fails while a write cannot be witnessed. It was not measured. Groups with more voters are not affected.
