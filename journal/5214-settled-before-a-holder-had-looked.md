# A starved cluster was settled before a holder had looked at its new entries

> Bug, [store](areas/store.md).

A review of the known limits found it in what [2283](2283-settled-while-a-holder-lacked-files.md) had left. A holder learns which files it lacks by walking its entries. On crowded cores that walk comes late, and a starved node does not walk at all. The holder meanwhile said that it lacked nothing, so a rolling restart could take the next node away.

A holder is now also behind if it has not looked at the entries that it had at its last report. Demanding its very last entry would have kept a busy cluster from ever settling.

The cost is that a cluster with a starved holder, and with writes, is not settled until that node recovers or its replicas have moved. `LastFilesTest` shows it.
