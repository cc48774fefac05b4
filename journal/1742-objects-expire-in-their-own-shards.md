# Objects expire in their own shards

> Decision, [store](areas/store.md).

## The problem

A node stores 150 GiB of small outputs a day, and nothing expired. A listing needs every shard for each page, so a client that lists and deletes cannot keep up. Expiry deletes for good, so a wrong delete is a loss.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who finds what is due | Each leader reads its own table under the rule's prefix, 64 heads at a time, and sends ordinary deletes | A command that scans while it is applied: all three replicas would read every key, and writes would wait |
| How often | Once a day for each rule, since ages end at midnight. Every 15 s for a `Date` that has passed | An index by time: another row for every put |
| Whose clock | The highest time that a majority of the voters have reached | The leader's, which may be years ahead. The shard's own, which stands still in outages and knows no dates |
| A rule that is removed while its delete is on the way | The delete names the catalog's revision, and a change of rules fences every shard, as a bucket's deletion does | Waiting out the lease, which does not stop a leader that was paused after its check |

Filters by tag are refused, because tags change without a new version, so naming the version would not guard the judgement. Rules are messages with separate actions, so one for noncurrent versions is another field.

## Costs and what is left

Every node that leads a shard now reads the catalog every 15 s, even when idle. A new leader begins the day's passes again. A passed `Date` with a filter by size scans its prefix in every round.
An abort is not fenced, so one that is held up can outlive its rule. An object's age starts at its writer's clock. None of this was timed on a large table.
