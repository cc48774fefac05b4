package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Suspension;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Where a home keeps its entries. Numbers are big-endian.
 *
 * <pre>
 *   'c'                          Counters
 *   'n' | id                     sequence:8
 *   'u' | sequence:8             Entry, unfinished and active
 *   's' | sequence:8             Entry, unfinished and suspended
 *   'h' | sequence:8 | step:4    Intent, until the invocation ends
 *   'e' | sequence:8             Entry, ended
 *   'a' | account                bytes:8, of its ended entries, while it has any
 * </pre>
 *
 * Scans start from a counter, so that they never wade through deleted keys.
 */
class LedgerTable {
    private static final ByteString COUNTERS = ByteString.copyFromUtf8("c");
    private static final char ACTIVE = 'u';
    private static final char SUSPENDED = 's';
    private static final char ENDED = 'e';

    private final TableView view;

    LedgerTable(TableView view) {
        this.view = view;
    }

    Counters counters() {
        return get(COUNTERS, Counters.parser()).orElse(Counters.getDefaultInstance());
    }

    Optional<Entry> named(String id) {
        return view.get(nameKey(id))
                .flatMap(number -> numbered(number.asReadOnlyByteBuffer().getLong()));
    }

    Optional<Entry> numbered(long sequence) {
        return unfinished(sequence).or(() -> get(key(ENDED, sequence), Entry.parser()));
    }

    Optional<Entry> unfinished(long sequence) {
        return get(key(ACTIVE, sequence), Entry.parser()).or(() -> get(key(SUSPENDED, sequence), Entry.parser()));
    }

    /** Reads the entries one at a time, so that their arguments are never all in memory. */
    Stream<Entry> unfinished() {
        Counters counters = counters();
        return Stream.concat(suspendedEntries(counters), activeEntries(counters));
    }

    List<UnfinishedInvocation> active() {
        return activeEntries(counters()).map(UnfinishedInvocation::of).toList();
    }

    /** What each suspended invocation waits for, by its sequence number. */
    Map<Long, Suspension> suspended() {
        Map<Long, Suspension> awaited = new TreeMap<>();
        suspendedEntries(counters()).forEach(entry -> awaited.put(entry.getSequence(), entry.getSuspension()));
        return awaited;
    }

    private Stream<Entry> activeEntries(Counters counters) {
        return scan(ACTIVE, counters.getFirstActive(), counters.getNextSequence());
    }

    private Stream<Entry> suspendedEntries(Counters counters) {
        return scan(SUSPENDED, counters.getMark(), counters.getNextSequence());
    }

    Optional<Intent> intent(long sequence, int step) {
        return get(intentKey(sequence, step), Intent.parser());
    }

    List<Intent> intents(Entry entry) {
        List<Intent> intents = new ArrayList<>();
        for (int step = 0; step < entry.getIntents(); step++) {
            intents.add(intent(entry.getSequence(), step).orElseThrow());
        }
        return intents;
    }

    static final class Editor extends LedgerTable {
        private static final int GETS_BEFORE_A_SCAN = 16;
        private static final int ROW_OVERHEAD_BYTES = 64;

        private final Table table;

        Editor(Table table) {
            super(table);
            this.table = table;
        }

        boolean isLogEntryFull() {
            return table.isEntryFull();
        }

        /** Gives the entry the next sequence number. */
        Entry add(Entry.Builder entry) {
            Counters counters = counters();
            long sequence = counters.getNextSequence();
            save(counters.toBuilder().setNextSequence(sequence + 1));
            table.put(nameKey(entry.getRequest().getId()), number(sequence));
            return update(entry.setSequence(sequence));
        }

        Entry update(Entry.Builder unfinished) {
            Entry entry = unfinished.build();
            table.put(keyOf(entry), entry.toByteString());
            return entry;
        }

        void suspend(Entry active, Suspension suspension) {
            table.delete(keyOf(active));
            Entry entry = update(active.toBuilder().setSuspension(suspension));
            save(withFirstActiveRaised(withSuspended(counters(), entry, 1), entry));
        }

        Entry resume(Entry.Builder suspended) {
            Entry entry = suspended.build();
            table.delete(keyOf(entry));
            Counters.Builder counters = withSuspended(counters(), entry, -1);
            save(counters.setFirstActive(Math.min(counters.getFirstActive(), entry.getSequence())));
            return update(suspended.clearSuspension());
        }

        void putIntent(long sequence, int step, Intent intent) {
            table.put(intentKey(sequence, step), intent.toByteString());
        }

        /** Replaces an unfinished entry, and its history, with its ended form. */
        Entry end(Entry unfinished, Entry ended) {
            for (int step = 0; step < unfinished.getIntents(); step++) {
                table.delete(intentKey(unfinished.getSequence(), step));
            }
            remove(unfinished);
            table.put(key(ENDED, unfinished.getSequence()), ended.toByteString());
            count(ended, 1);
            return ended;
        }

        private void count(Entry ended, int sign) {
            if (ended.getRequest().getAccount().isEmpty()) {
                return;
            }
            ByteString key = accountKey(ended.getRequest().getAccount());
            long before = table.get(key)
                    .map(bytes -> bytes.asReadOnlyByteBuffer().getLong())
                    .orElse(0L);
            // The id is in the row of its name too.
            long bytes = (long) ended.getSerializedSize()
                    + ended.getRequest().getIdBytes().size()
                    + ROW_OVERHEAD_BYTES;
            long after = before + sign * bytes;
            if (after > 0) {
                table.put(key, number(after));
            } else {
                table.delete(key);
            }
        }

        /**
         * Lets go of the unfinished entries that a split gave to the other half. Their histories, which may be long, and its
         * ended entries just expire here too.
         */
        void narrow(HashRange range) {
            List<Long> leaving = unfinished()
                    .filter(entry -> !range.contains(
                            InvocationIds.homeOf(entry.getRequest().getId())))
                    .map(Entry::getSequence)
                    .toList();
            // Going backwards moves the counters only once.
            for (long sequence : leaving.stream().sorted().toList().reversed()) {
                Entry entry = unfinished(sequence).orElseThrow();
                remove(entry);
                table.delete(nameKey(entry.getRequest().getId()));
            }
            Counters counters = counters();
            save(counters.toBuilder().setSplits(counters.getSplits() + 1));
        }

        private void remove(Entry unfinished) {
            table.delete(keyOf(unfinished));
            Counters.Builder counters = unfinished.hasSuspension()
                    ? withSuspended(counters(), unfinished, -1)
                    : withFirstActiveRaised(counters().toBuilder(), unfinished);
            if (counters.getMark() == unfinished.getSequence()) {
                counters.setMark(
                        counters.getSuspendedMicros() == 0
                                ? counters.getFirstActive()
                                : firstOf(SUSPENDED, counters.getMark(), counters.getFirstActive()));
            }
            save(counters);
        }

        private static Counters.Builder withSuspended(Counters counters, Entry entry, int sign) {
            return counters.toBuilder()
                    .setSuspendedMicros(counters.getSuspendedMicros()
                            + sign * entry.getSuspension().getCostMicros())
                    .setSuspendedEdits(counters.getSuspendedEdits() + 1);
        }

        private Counters.Builder withFirstActiveRaised(Counters.Builder counters, Entry noLongerActive) {
            return counters.getFirstActive() == noLongerActive.getSequence()
                    ? counters.setFirstActive(
                            firstOf(ACTIVE, noLongerActive.getSequence() + 1, counters.getNextSequence()))
                    : counters;
        }

        /** The lowest sequence number with such a row, or {@code end}. It is usually near, and a scan costs many gets. */
        private long firstOf(char kind, long start, long end) {
            long sequence = start;
            for (; sequence < Math.min(end, start + GETS_BEFORE_A_SCAN); sequence++) {
                if (table.get(key(kind, sequence)).isPresent()) {
                    return sequence;
                }
            }
            return scan(kind, sequence, end).findFirst().map(Entry::getSequence).orElse(end);
        }

        void enterPeriod(long period) {
            Counters counters = counters();
            save(counters.toBuilder().setPeriod(Math.max(period, counters.getPeriod())));
        }

        void setFence(long name) {
            Counters counters = counters();
            if (counters.getLastFence() != name) {
                save(counters.toBuilder().setLastFence(name).setFences(counters.getFences() + 1));
            }
        }

        /** Drops ended entries from the oldest on, for as long as they are expired. Returns whether more may be. */
        boolean dropOldest(Predicate<Entry> expired, int atMost) {
            Counters counters = counters();
            long leastPeriod = counters.getLeastPeriod();
            int dropped = 0;
            boolean mayDropMore = true;
            while (mayDropMore && counters.getOldest() + dropped < counters.getMark()) {
                long sequence = counters.getOldest() + dropped;
                Optional<Entry> entry = numbered(sequence);
                if (entry.isPresent()) {
                    if (!expired.test(entry.get())) {
                        break;
                    }
                    long owedUntil = Math.max(
                            entry.get().getEndedInPeriod(), counters.getPeriod() - RecordRetention.SPARE_PERIODS);
                    leastPeriod = Math.max(leastPeriod, owedUntil + 1);
                    table.delete(key(ENDED, entry.get().getSequence()));
                    table.delete(nameKey(entry.get().getRequest().getId()));
                    count(entry.get(), -1);
                } else {
                    // It was unfinished at a split, and went with the other half.
                    table.scanPrefix(key('h', sequence)).forEach(intent -> table.delete(intent.key()));
                }
                dropped++;
                mayDropMore = dropped < atMost && !table.isEntryFull();
            }
            save(counters.toBuilder().setOldest(counters.getOldest() + dropped).setLeastPeriod(leastPeriod));
            return !mayDropMore;
        }

        private void save(Counters.Builder counters) {
            assert counters.getOldest() <= counters.getMark()
                            && counters.getMark() <= counters.getFirstActive()
                            && counters.getFirstActive() <= counters.getNextSequence()
                            && counters.getSuspendedMicros() >= 0
                    : counters;
            table.put(COUNTERS, counters.build().toByteString());
        }
    }

    private <T> Optional<T> get(ByteString key, Parser<T> parser) {
        return view.get(key).map(value -> parse(parser, value));
    }

    final Stream<Entry> scan(char kind, long start, long end) {
        return start >= end
                ? Stream.empty()
                : StreamSupport.stream(
                                view.scan(key(kind, start), key(kind, end)).spliterator(), false)
                        .map(row -> parse(Entry.parser(), row.value()));
    }

    /** For bytes that a node of this cluster wrote, and that a checksum has vouched for. */
    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an invocation's record is malformed", e);
        }
    }

    static ByteString accountKey(String account) {
        return ByteString.copyFromUtf8("a" + account);
    }

    private static ByteString nameKey(String id) {
        return ByteString.copyFromUtf8("n" + id);
    }

    private static ByteString keyOf(Entry unfinished) {
        return key(unfinished.hasSuspension() ? SUSPENDED : ACTIVE, unfinished.getSequence());
    }

    private static ByteString key(char kind, long sequence) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(9).put((byte) kind).putLong(sequence).flip());
    }

    private static ByteString intentKey(long sequence, int step) {
        return ByteString.copyFrom(ByteBuffer.allocate(13)
                .put((byte) 'h')
                .putLong(sequence)
                .putInt(step)
                .flip());
    }

    private static ByteString number(long value) {
        return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(value).flip());
    }
}
