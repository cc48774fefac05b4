# A clock that is behind could get new objects deleted

> Bug, [store](areas/store.md).

A second reader of the lifecycle rules found this, by reading. Expiry takes the present from a majority's clocks, but an object's date from its writer alone. So one node that boots in 1970
makes objects that any rule with `Days` deletes at its next pass. The manual noted it, which is no fix.

| Option | Verdict |
|---|---|
| The leader raises each date to its own clock | The writer may be the leader |
| Each tick of a shard carries a majority's time, as a floor for dates | The floor is oldest just after a power cut, which is when clocks are wrong |
| Count age on the shard's own clock, which never runs ahead | It falls behind at every tick and outage, so objects would expire late by an unknown share |
| **The writer compares its clock with others' before its first write, and after each jump** | Chosen. A sound node asks once in its life |

It asks the holders of the key and of the map, and takes their median if it is over 15 minutes behind that. A correction lasts for a minute.

My first version kept the node's own date if no other node answered within a second. The second reader pointed out that a cold node is just such a one. The write now waits for an answer, or gets 503.
Two more readings found that it did not ask newcomers, dropped slow answers, and let a shard's only voter confirm itself for good. Such a voter that hears nobody still goes by its own clock, for that write.
The rule is tested with clocks of the test's own. No real node was run with a wrong clock.
