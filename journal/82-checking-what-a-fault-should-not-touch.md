# Checking what a fault should not touch

> Decision, [testing](areas/testing.md). Why did a thousand faults not show that one rack stops the rest? They were short, and nothing judged the bystanders. Both have changed.

## The problem

The campaigns had passed 1,026 faults, and yet the loss of one rack could stop the other two. They missed it for three reasons.
Their faults ended within about 16 s, before any of the system's timeouts. They struck clusters that were minutes old. And whenever two
racks were impaired, the checker excused every shard, so nothing looked at the work that the fault should have left alone.

The checker was extended before the fixes were written, and by someone who did not write them.

## Where the replicas are

| Option | Why not, or why |
|---|---|
| Ask `/v1/objects/KEY/replicas` for each key | It waits 4 s when the shard has no leader, which is just when the answer matters, and it would double the load |
| Add an endpoint for the whole map | The old nodes, on which the checker had to be seen to fail, do not have it |
| **Read the map that each node caches in its folder** | It costs nothing, and works on both. `chaos record` cannot do it, and keeps the old rule |

A shard's majority is in doubt only if both the old rule and the new one doubt it, so the new rule excuses nothing that the old one did not.

## When the survivors have the CPU

ISOLATED holds only while the surviving nodes have the CPU for their load. On one host a restarting JVM takes that away, so we first meant to leave out
every second in which the cores were saturated. But a cluster that reruns blocked work for ever saturates itself, and that rule would have excused the very defect
that we were looking for. So the excuse holds in short faults only. An outage is run at a load that is known to fit, and has none.

At first "short" meant under two minutes. The suite's 35 s outage then ran on a busy host, had every call excused, and passed ISOLATED with
0 calls of 0. Now the fault itself says that it is sustained.

## It fails on the old nodes

All of these ran the nodes of bcc9fe2, each on a virtual machine of eight cores. The shares are of calls whose shards all had a majority.

| `./driftwood chaos outage` | On time | Broken | What it shows |
|---|---|---|---|
| `--lose each_rack --minutes 2 --rate 40 --seed 101` | 53.6%, 0% and 0%, against 99.97% without a fault | ISOLATED three times, FINISHED 65 times, ANSWER, PROGRESS | One rack's loss silences the others, through their witnesses |
| `--lose shard --minutes 8 --rate 140 --seed 106`, six nodes of one core | 89.4%. Misses rose from about 140 a minute to 1,771 in the seventh | ISOLATED, FINISHED 1,724 times, and BOUNDED, since live heaps grew from about 80 to 130 MiB | Blocked work is rerun until healthy work is late or refused |
| `--lose shard --minutes 6 --rate 130 --seed 105`, the same nodes | 79.1%. Of the misses, 86% were "cannot look the function up" | ISOLATED, FINISHED 335 times, PROGRESS | A function's name lives in one shard |
| `--lose shard --minutes 4` at 40 and at 100 clients a second, on shared cores | 95.1% and 97.8% | ISOLATED, FINISHED 129 and 505 times | So does each key. With eight shared cores the reruns did not yet hurt |

An ordinary campaign of 56 short faults on the same nodes keeps every promise, the new ones included (3,730 of 3,738 on time). So it takes the long
faults, and not only the new checks.

## Our mistakes

- **A false ANSWER.** A client walked away from an invocation that then ended in milliseconds. Minutes later we asked for it while its home was down, and
  the checker took the failed look-up as proof that it had been pending all along. A failed look-up now counts only for the stretch with a majority in which it
  falls. That cleared all 10 and all 26 late outcomes of the two histories that we judged again. A client that keeps asking is judged as before.
- **Clients that never back off.** The usual clients ask again every 250 ms for two minutes. By our arithmetic they would have become dozens of times the load in a
  long outage, and measured themselves. Outages have a traffic of their own, and the old ones are unchanged.
- **FINISHED cannot be absolute.** The first promise wants an outcome within 30 s even if a shard that is only read stays down. So an invocation that
  has written may still fail during such an outage. Reports count those, and the check holds only the others against the cluster.
