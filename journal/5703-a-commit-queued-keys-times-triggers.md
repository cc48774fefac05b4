# A commit queued its keys times their triggers

> Bug, [store](areas/store.md).

**Found by** an outside test of the clients. Eight calls each wrote 250 objects with names of 1,000 bytes, under 250 triggers. Nodes of 512 MiB reached 628 to 705 MiB, and calls were pending after 30 s.

**Cause.** Each write queued a row with its whole name for each trigger, 500,000 in all, while its caller waited. Admission counts none of them.

**Change.** A command queues at most 128 such rows. Beyond that, a version with several subscriptions gets one row among the unmatched events, which names them, and the upkeep copies it later.
An object's later events queue behind that row, so they keep their order, and each trigger's backlog counts it. A cursor for each trigger over one shared row was rejected by reading: retries and failures are rows of each trigger's queue.

**What it gained, and what is left.** With a bound of 1,024 rows the peak was still 635 MiB, and a profile had over half of the applying in those rows. With 128, and once allocators gave memory back, it was 502 to 516 MiB. The two were not measured apart.
In that run seven of the eight calls were still late or failed, on four cores that other tests crowded. On quieter cores all eight succeeded in 9 to 20 s, but the nodes peaked at 541 to 562 MiB, and that memory was not traced. The 250 triggers also start calls that all append to one key, and the copying competes with the commits, so this stays a [known issue](../docs/known-issues.md).

**Test.** `KeyEventsTest`. On three crowded nodes with a kill, each of 12 triggers also got each of 346 versions once. Two calls came after their object's next one, as a retry may, but that cause was not confirmed. One node without a kill kept the order.

**Cost.** Each event reads one more row. The later events of a large commit take one more row and wait for a round of the upkeep.
