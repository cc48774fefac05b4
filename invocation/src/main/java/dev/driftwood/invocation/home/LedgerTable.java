package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Where a home keeps its entries. Numbers are big-endian.
 *
 * <pre>
 *   'c'                          Counters
 *   'n' | id                     sequence:8
 *   'u' | sequence:8             Entry, unfinished
 *   'e' | sequence:8             Entry, ended
 *   'a' | account                bytes:8, of its ended entries, while it has any
 *   'd' | subscription:8         epoch:8, of the last revival after which some of its receipts were missing
 *   'f' | ...                    the {@link FailureIndex}
 *   'r' | ...                    the {@link EarlyRuns}
 *   's' | sequence:8             Entry, unfinished, that format V37 suspended
 *   'h' | sequence:8 | step:4    V37Intent, until the invocation ends
 * </pre>
 *
 * Scans start from a counter, so that they never wade through deleted keys.
 */
public class LedgerTable {
    protected static final char V37_INTENT = 'h';

    private static final ByteString COUNTERS = ByteString.copyFromUtf8("c");
    private static final char ACTIVE = 'u';
    private static final char V37_SUSPENDED = 's';
    private static final char ENDED = 'e';

    private final TableView view;

    public LedgerTable(TableView view) {
        this.view = view;
    }

    public Counters counters() {
        return get(COUNTERS, Counters.parser()).orElse(Counters.getDefaultInstance());
    }

    public Optional<Entry> named(String id) {
        return view.get(nameKey(id))
                .flatMap(number -> numbered(number.asReadOnlyByteBuffer().getLong()));
    }

    boolean hasNamed(String id) {
        return view.get(nameKey(id)).isPresent();
    }

    public Optional<Entry> numbered(long sequence) {
        return unfinished(sequence).or(() -> get(key(ENDED, sequence), Entry.parser()));
    }

    public Optional<Entry> unfinished(long sequence) {
        return get(key(ACTIVE, sequence), Entry.parser()).or(() -> get(key(V37_SUSPENDED, sequence), Entry.parser()));
    }

    /** Reads the entries one at a time, so that their arguments are never all in memory. */
    Stream<Entry> unfinished() {
        Counters counters = counters();
        Stream<Entry> active = scan(ACTIVE, counters.getFirstActive(), counters.getNextSequence());
        return counters.getV37SuspendedMicros() == 0
                ? active
                : Stream.concat(scan(V37_SUSPENDED, counters.getMark(), counters.getNextSequence()), active);
    }

    /** Whether an unfinished entry had begun to write, or to fail, under format V37. It takes part in no transaction. */
    static boolean isFromV37(Entry entry) {
        return entry.getV37Intents() > 0 || entry.hasV37Closing() || entry.hasV37Suspension();
    }

    /** The series that new entries get. */
    public long seriesIn(ApplyContext context) {
        return InvocationNumber.seriesOf(
                context.group(), RecoveryEpoch.of(context.index()), counters().getSplits());
    }

    /** A revived home gives out the sequence numbers that it lost again, and a command for the one must not reach the other. */
    public boolean hasLostAddresseeOf(Command command, ApplyContext context) {
        return RecoveryEpoch.of(context.index()).number() > 0
                && command.hasAddressee()
                && numbered(command.getAddressee().getSequence())
                        .filter(entry ->
                                entry.getSeries() != command.getAddressee().getSeries())
                        .isPresent();
    }

    /** Whether it has been revived, and has yet to learn what it has lost. See {@link RevivalLedger}. */
    public boolean awaitsSurvey(ApplyContext context) {
        int revival = RecoveryEpoch.of(context.index()).revival();
        return revival > 0 && counters().getSurveyedRevival() < revival;
    }

    /** Whether what it has under this id, or its having nothing, may be told. A survey adds entries, and writes to those. */
    boolean isSureOf(String id, ApplyContext context) {
        return !awaitsSurvey(context)
                || named(id).filter(entry -> entry.getWritesMade() == 0).isPresent();
    }

    /** The least sequence number whose ending a revival may have lost. */
    public long surveyFloor() {
        Counters counters = counters();
        return counters.hasSurveyFloor() ? counters.getSurveyFloor() : counters.getMark();
    }

    public static class Editor extends LedgerTable {
        private static final int GETS_BEFORE_A_SCAN = 16;
        private static final int ROW_OVERHEAD_BYTES = 64;

        private final Table table;

        public Editor(Table table) {
            super(table);
            this.table = table;
        }

        /**
         * Goes through the unfinished entries of these numbers, from the lowest on. Each may have large arguments.
         *
         * @return how many did not fit into the log's entry
         */
        public int forEachThatFits(Collection<Long> sequences, Consumer<Entry> change) {
            int left = sequences.size();
            for (long sequence : sequences.stream().sorted().toList()) {
                unfinished(sequence).ifPresent(change);
                left--;
                if (table.isEntryFull()) {
                    break;
                }
            }
            return left;
        }

        /** Gives the entry the next sequence number. */
        public Entry add(Entry.Builder entry) {
            Counters counters = counters();
            long sequence = counters.getNextSequence();
            Counters.Builder next = counters.toBuilder().setNextSequence(sequence + 1);
            save(
                    table.isCommandFromV40OrEarlier()
                            ? next
                            : next.setIndexedFrom(FailureIndexBackfill.indexedFrom(counters)));
            table.put(nameKey(entry.getRequest().getId()), number(sequence));
            return update(entry.setSequence(sequence).setAfterV40(!table.isCommandFromV40OrEarlier()));
        }

        public Entry update(Entry.Builder unfinished) {
            Entry entry = unfinished.build();
            table.put(keyOf(entry), entry.toByteString());
            return entry;
        }

        /** Replaces an unfinished entry with its ended form. */
        public Entry end(Entry unfinished, Ending ending, List<AppliedWrite> writes) {
            remove(unfinished);
            return putEnded(unfinished, ending, writes, counters().getPeriod());
        }

        /** Gives an ended entry another ending. It expires when it would have. */
        Entry amend(Entry ended, Ending ending, List<AppliedWrite> writes) {
            count(ended, -1);
            return putEnded(ended, ending, writes, ended.getEndedInPeriod());
        }

        private Entry putEnded(Entry entry, Ending ending, List<AppliedWrite> writes, long period) {
            Request request = entry.getRequest();
            boolean isIndexed = ending.hasFault() && !table.isCommandFromV40OrEarlier();
            if (isIndexed) {
                FailureIndex.put(table, request);
            }
            Entry ended = Entry.newBuilder()
                    .setSeries(entry.getSeries())
                    .setSequence(entry.getSequence())
                    .setRequest(
                            isIndexed || !request.getNotify().isEmpty()
                                    ? request
                                    : request.toBuilder().clearArguments().build())
                    .setRequestDigest(entry.getRequestDigest())
                    .setAttempts(entry.getAttempts())
                    .setEnding(ending)
                    .addAllWrites(writes)
                    .setWritesMade(entry.getWritesMade())
                    .setEndedInPeriod(period)
                    .build();
            table.put(key(ENDED, entry.getSequence()), ended.toByteString());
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
         * Lets go of the unfinished entries that a split gave to the other half. Its ended entries just expire here too.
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
            Counters.Builder counters = unfinished.hasV37Suspension()
                    ? withSuspended(counters(), unfinished, -1)
                    : withFirstActiveRaised(counters().toBuilder(), unfinished);
            if (counters.getMark() == unfinished.getSequence()) {
                counters.setMark(
                        counters.getV37SuspendedMicros() == 0
                                ? counters.getFirstActive()
                                : firstOf(V37_SUSPENDED, counters.getMark(), counters.getFirstActive()));
            }
            save(counters);
        }

        protected static Counters.Builder withSuspended(Counters counters, Entry entry, int sign) {
            return counters.toBuilder()
                    .setV37SuspendedMicros(counters.getV37SuspendedMicros()
                            + sign * entry.getV37Suspension().getCostMicros())
                    .setV37SuspendedEdits(counters.getV37SuspendedEdits() + 1);
        }

        protected Counters.Builder withFirstActiveRaised(Counters.Builder counters, Entry noLongerActive) {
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

        /** A survey raises the mark, and may have to begin again. */
        void keepSurveyFloor() {
            save(counters().toBuilder().setSurveyFloor(surveyFloor()));
        }

        /** After a revival, its id may name a later entry. */
        public void forget(Entry ended) {
            table.delete(key(ENDED, ended.getSequence()));
            ByteString name = nameKey(ended.getRequest().getId());
            if (table.get(name).equals(Optional.of(number(ended.getSequence()))) || table.isCommandFromV40OrEarlier()) {
                table.delete(name);
            }
            count(ended, -1);
            if (ended.getEnding().hasFault() && !table.isCommandFromV40OrEarlier()) {
                FailureIndex.remove(table, FailureIndex.positionOf(ended.getRequest()));
            }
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
        boolean dropOldest(Predicate<Entry> expired, int atMost, Consumer<Entry> afterEach) {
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
                    forget(entry.get());
                    afterEach.accept(entry.get());
                } else {
                    // It was unfinished at a split, and went with the other half. Only its intents may have stayed.
                    table.scanPrefix(key(V37_INTENT, sequence)).forEach(intent -> table.delete(intent.key()));
                }
                dropped++;
                mayDropMore = dropped < atMost && !table.isEntryFull();
            }
            save(counters().toBuilder()
                    .setOldest(counters.getOldest() + dropped)
                    .setLeastPeriod(leastPeriod));
            return !mayDropMore;
        }

        protected void save(Counters.Builder counters) {
            assert counters.getOldest() <= counters.getMark()
                            && counters.getMark() <= counters.getFirstActive()
                            && counters.getFirstActive() <= counters.getNextSequence()
                            && counters.getV37SuspendedMicros() >= 0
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
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        return Messages.parseInPlace(parser, bytes);
    }

    public static ByteString accountKey(String account) {
        return ByteString.copyFromUtf8("a" + account);
    }

    private static ByteString nameKey(String id) {
        return ByteString.copyFromUtf8("n" + id);
    }

    protected static ByteString keyOf(Entry unfinished) {
        return key(unfinished.hasV37Suspension() ? V37_SUSPENDED : ACTIVE, unfinished.getSequence());
    }

    public static ByteString key(char kind, long sequence) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(9).put((byte) kind).putLong(sequence).flip());
    }

    public static ByteString number(long value) {
        return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(value).flip());
    }
}
