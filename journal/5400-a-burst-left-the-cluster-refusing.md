# A burst left the cluster refusing

> Bug, [load](areas/load.md).

**How it showed.** An outside test at the limits sent one burst of 5 s to three nodes whose calls took 0.5 to 0.6 s without any queue, because of slow syncs or a fetch.
Afterwards they served 57 of their usual 450 calls a second, or 47 of 240, with idle cores, for as long as it watched. A restart of all nodes did the same.

**The cause.** A gateway took its own refusals for a flood, which halved its horizon to 0.35 s. Longer calls then counted as overdue, which cost the node its trust.
So each round admitted fewer than the last, and the refusals kept the flood alive.

**The fix** is [a change of rule](5403-only-a-queue-is-overload.md): only the wait for a core or a thread is evidence of a queue.

| Calls served a second, in each 5 s | 54b080bd, as reported | Now, one run each |
|---|---|---|
| After a burst, with syncs of 100 ms | 57 of 450 | 448, and then all |
| After a burst, with a service of 0.6 s | 47 of 240 | All |
| After a restart of all nodes | 57 of 450 | 74, 326, and then all |

`RefusalPropertiesTest` shows it, in its first and fourth properties.

**What failed.** With a flood's horizon at twice the calls' own length, and not that length more, the first row swung between 282 and 438.
Those nodes used 3.8 of their 4 cores at the usual load, so their threads did wait.

**Cost.** In a flood, calls that are long by themselves may take up to 0.7 s, where they had 0.35.
