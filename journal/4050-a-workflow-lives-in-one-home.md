# A workflow lives in one home, and a step is an invocation

> Decision, [invocations](areas/invocations.md).

## The problem

Everything had to fit in 10 s of CPU and one commit. A function could not make an MP4 of a two-minute clip, or call another function.

## The choice

A step is an ordinary invocation whose id is routed to the workflow's home. Its commit has one more key, the continuation, with the same hash. Acceptance takes the member's turn, as it
takes a trigger's event, and the command that ends the step makes the children or tells the parent. So a checkpoint without other writes is one log entry, and nothing is ever delivered between shards.

The effect handler's loop is unchanged. The feature answers a checkpoint with `Saved`, and the host call then ends the run as a success. [Entry 3652](3652-one-round-and-what-is-left.md) expected
"a Finish that ends nothing". That was a wrong guess: the deadline, the count of attempts and the receipts all belong to one record, and a new record for each step keeps them as they are.

## The options

Only the last of each pair or three was built. The others were reasoned about.

| Question | Option | Why, or why not |
|---|---|---|
| Where the state is | In the step's ending | One entry holds 1 MiB, and an encoder's state is larger |
| | Uploaded first, and named by the ending | Each lost attempt leaves an orphan to collect |
| | **A system key in the commit** | The store inlines it up to 256 KiB, and uploads it beyond |
| Where children are | Each in a home of its own | Starting, reporting and cancelling each need a queue between shards, and a record to stop repeats |
| | **In the root's home** | A tree's steps share one log, and its leader sends them all. It forwards those that it has no room for, and placement ships them to their data |
| What waits | An unfinished record | Recovery reads every unfinished record at each change of the log, and the mark would never rise |
| | A trigger's event | The outbox has no order by time, and an event is an object's version |
| | **A row in a queue by time** | The leader reads only the rows that are due |
| A cancel | Stop at once | `convert` could not remove its parts |
| | A scratch folder that the platform removes | A second kind of object, with its own grants and its own collector |
| | **One last step for each member** | The pending call fails, and ordinary code cleans up |
| After a revival | Go on unless the next step has a receipt | A lost step that the platform had failed shifts the turns, so its successor's write could be made twice |
| | **Fail the home's earlier workflows** | Sleepers that lost nothing fail too |

Two first versions were wrong, and were found by reading. A plain checkpoint was due at its node's time, so a clock that was ahead by an hour would have stalled it for an hour. Only a sleep
waits for a clock now. And the last step of a trigger's workflow could not delete its parts once the object was gone.

## How it is checked

`WorkflowSimulationTest` runs the real ledger, dispatcher, submitter and effect handler under crashes, lost messages, splits and rival dispatchers. Each run of a step chooses anew what follows, and logs its choice,
so the check can rebuild the tree. It failed for each of seven deliberate bugs. At first it missed a ledger that ignored turns, since the steps' records hid that. It now expires them in the storm.

## What it costs

- A step that writes elsewhere takes a round, since the state is a second key.
- One call of 1,000 children is sent before what came later in that shard.
- States and rows are not counted against a key's share of the disks, and `erase` does not search them.
