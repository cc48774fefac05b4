# What a home keeps of format V37

> Decision, [invocations](areas/invocations.md).

## The problem

A confirmed write may exist only as a log entry of format V37, which one replica applied with the old code and another applies with the new. The rules
for intents, successors, suspensions and locks are otherwise dead.

## The options

| Design | Why not, or why |
|---|---|
| Have the old release drain its logs before an upgrade | A cluster that was killed, or a replica that was away, cannot |
| Keep the old ledger whole, and choose by the entry | Acceptance, retries, ages, expiry and splits would be there twice |
| **Keep only the six commands that are gone, in `home.v37`, around today's machine** | Today's commands with the same field numbers have the same effect on any state that V37 could reach |

The core still knows that an entry may be suspended, since a split or an expiry in an old log moves the same counters.

An unfinished invocation is ended with the old Close and Fail. Fail has one new flag, which forbids a successor and lists a trigger's event as failed even if its
only write was barred.

## The check

`V37LogTest` makes a random log of 40,000 commands for 200 homes, with splits, and hashes the tables after each. The same bytes were applied by the classes of
9bf91d57, with 1,529 suspensions, 667 verdicts that showed a lock being released and 581 that showed a successor. The digests were equal at the first try, and the test holds that digest.

The test that cut real SQLite off after each of its writes is gone, since a function no longer makes such writes. `V37ClosingTest` has the same cases as lists of intents.
