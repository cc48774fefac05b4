# The console and `status` said false things

> Bug, [clients](areas/clients.md).

A review in Chromium found three. "13 groups degraded" was shown both when all data worked and when none did. "None has
failed" was shown after a restart, while `invocations --failed` listed 31. A dead node "led" four shards, and the header
stayed "settled" after the console's own node had died. In each, a figure that was at hand stood in for the one named.

| Figure | Options | Choice |
|---|---|---|
| What works | Read from every shard, or count voters | Count voters in `Availability`, whose sentence both screens print. Reading would wake every idle shard each 2 s. The cost is the failure detector's delay, so both screens name a node that is "up" but did not answer |
| Leaders | Zero the map's preferred leaders for a dead node, or ask each node | Both. Zeroing alone would leave two survivors with 4 each of 12, so the screens show what each node says that it leads |
| Failures | Store the nodes' lists, or read the shards' index of failures | The index, as often as triggers are read. A key sees only its own there, so the nodes' lists are merged in |
| Counts of calls | Store them, or say when they began | The page names the nodes that started within the hour. Prometheus keeps the history |

Only four panels said when they were stale. Now each names its source, and all of a source's panels fade together. Every
load goes through `newestOnly`, since a late reply could also replace a newer journey, or log a newer token out.

Nothing was timed. `ScreensAfterFaultsTest` holds a reply in the page until the newer one is drawn, so it needs no delay.
