package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.driftwood.cluster.consensus.Table;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Intent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Where a home keeps its entries. Numbers are big-endian.
 *
 * <pre>
 *   'c'                          Counters
 *   'n' | id                     sequence:8
 *   'u' | sequence:8             Entry, unfinished
 *   'h' | sequence:8 | step:4    Intent, until the invocation ends
 *   'e' | sequence:8             Entry, ended
 * </pre>
 *
 * Scans start from a counter, so that they never wade through deleted keys.
 */
class Entries {
    private static final ByteString COUNTERS = ByteString.copyFromUtf8("c");
    private static final char UNFINISHED = 'u';
    private static final char ENDED = 'e';

    private final TableView view;

    Entries(TableView view) {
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
        return get(key(UNFINISHED, sequence), Entry.parser());
    }

    List<Entry> unfinished() {
        Counters counters = counters();
        if (counters.getMark() == counters.getNextSequence()) {
            return List.of();
        }
        return all(key(UNFINISHED, counters.getMark()), key(UNFINISHED, counters.getNextSequence()), Entry.parser());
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

    static final class Editor extends Entries {
        private final Table table;

        Editor(Table table) {
            super(table);
            this.table = table;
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
            table.put(key(UNFINISHED, entry.getSequence()), entry.toByteString());
            return entry;
        }

        void putIntent(long sequence, int step, Intent intent) {
            table.put(intentKey(sequence, step), intent.toByteString());
        }

        /** Replaces an unfinished entry, and its history, with its ended form. */
        Entry end(Entry unfinished, Entry ended) {
            remove(unfinished);
            table.put(key(ENDED, unfinished.getSequence()), ended.toByteString());
            save(withMarkRaised(counters()));
            return ended;
        }

        /** Lets go of the unfinished entries that a split gave to the other half. Its ended ones just expire here too. */
        void narrow(HashRange range) {
            for (Entry entry : unfinished()) {
                if (!range.contains(KeyHash.of(entry.getRequest().getId()))) {
                    remove(entry);
                    table.delete(nameKey(entry.getRequest().getId()));
                }
            }
            Counters counters = counters();
            save(withMarkRaised(counters).setSplits(counters.getSplits() + 1));
        }

        private void remove(Entry unfinished) {
            for (int step = 0; step < unfinished.getIntents(); step++) {
                table.delete(intentKey(unfinished.getSequence(), step));
            }
            table.delete(key(UNFINISHED, unfinished.getSequence()));
        }

        private Counters.Builder withMarkRaised(Counters counters) {
            long mark = counters.getMark();
            while (mark < counters.getNextSequence()
                    && table.get(key(UNFINISHED, mark)).isEmpty()) {
                mark++;
            }
            return counters.toBuilder().setMark(mark);
        }

        void enterPeriod(long period) {
            Counters counters = counters();
            save(counters.toBuilder().setPeriod(Math.max(period, counters.getPeriod())));
        }

        /** Drops ended entries from the oldest on, for as long as they are expired. Returns how many. */
        int dropOldest(Predicate<Entry> expired, int atMost) {
            Counters counters = counters();
            int dropped = 0;
            while (dropped < atMost && counters.getOldest() + dropped < counters.getMark()) {
                // A number that was unfinished at a split may have gone with the other half.
                Optional<Entry> entry = numbered(counters.getOldest() + dropped);
                if (entry.isPresent()) {
                    if (!expired.test(entry.get())) {
                        break;
                    }
                    table.delete(key(ENDED, entry.get().getSequence()));
                    table.delete(nameKey(entry.get().getRequest().getId()));
                }
                dropped++;
            }
            save(counters.toBuilder().setOldest(counters.getOldest() + dropped));
            return dropped;
        }

        private void save(Counters.Builder counters) {
            table.put(COUNTERS, counters.build().toByteString());
        }
    }

    private <T> Optional<T> get(ByteString key, Parser<T> parser) {
        return view.get(key).map(value -> parse(parser, value));
    }

    private <T> List<T> all(ByteString from, ByteString to, Parser<T> parser) {
        List<T> values = new ArrayList<>();
        view.scan(from, to).forEach(entry -> values.add(parse(parser, entry.value())));
        return values;
    }

    /** For bytes that a node of this cluster wrote, and that a checksum has vouched for. */
    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an invocation's record is malformed", e);
        }
    }

    private static ByteString nameKey(String id) {
        return ByteString.copyFromUtf8("n" + id);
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
