package dev.driftwood.invocation.home;

import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.replication.Table;

/**
 * Adds the failures that an earlier release has recorded to the {@link FailureIndex}, the newest first. An invocation that is
 * unfinished when it is passed gets its row when it fails.
 */
record FailureIndexBackfill(Table table) {
    private static final int MAX_ENTRIES_AT_ONCE = 1000;

    static long indexedFrom(Counters counters) {
        return counters.hasIndexedFrom() ? counters.getIndexedFrom() : counters.getNextSequence();
    }

    static boolean mayBeLeft(Counters counters) {
        return indexedFrom(counters) > counters.getOldest();
    }

    /** Returns whether more may be left. */
    boolean indexSome() {
        var entries = new LedgerTable.Editor(table);
        Counters counters = entries.counters();
        if (table.isCommandFromV40OrEarlier() || !mayBeLeft(counters)) {
            return false;
        }
        long sequence = indexedFrom(counters);
        long least = Math.max(counters.getOldest(), sequence - MAX_ENTRIES_AT_ONCE);
        do {
            entries.numbered(--sequence)
                    .filter(entry -> entry.getEnding().hasFault())
                    .ifPresent(failed -> FailureIndex.put(table, failed.getRequest()));
        } while (sequence > least && !table.isEntryFull());
        entries.save(counters.toBuilder().setIndexedFrom(sequence));
        return sequence > counters.getOldest();
    }
}
