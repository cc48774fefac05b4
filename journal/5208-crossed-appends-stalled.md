# Two calls that appended to each other's object stalled for 22 s

> Bug, [store](areas/store.md).

An outside test of pairs of programs found it, on an idle cluster. Each call updated its own ledger and appended blindly to the other's. Calls took 10 to 22 s, and some failed.

Each held the turn of its own key, while its append waited at the other key's leader for that key's turn to end. Neither ended, since both were committing.

A write now waits at a leader only if its writer holds nothing: no turn, row or reservation. For the same reason it joins no batch, which might wait. So that it spoils no holder's run, such a writer asks for its shared lock beforehand, together with its other turns. There it gives those back before it waits, and age breaks any circle.

| Option | Why it lost |
|---|---|
| Always pass | In the simulator, an update of a log took 10 s, until the calls that appended to it had stopped |
| Take the whole turn, but only once a holder has lost a run | Built first. The appends of those seconds then committed one at a time, and many failed as `conflict` |
| Always take the whole turn | A log that many share would serve one commit at a time |
| Wait only for an older holder | An older commit waits for a younger one's rows, so the circle closes there |
| Wait until the holder has staged | A holder waits for rows before it stages |

A call that appends blindly beside other keys now sends the log's leader two more messages, and its append is not batched at its sender. That cost was not measured.

The simulator had no such programs. `PairsOfWritesSimulationTest` now runs all 625 pairs.
