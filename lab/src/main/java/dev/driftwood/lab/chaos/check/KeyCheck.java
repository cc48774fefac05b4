package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.check.KeyAccess.Doubt;
import dev.driftwood.lab.chaos.check.KeyAccess.Glimpse;
import dev.driftwood.lab.chaos.check.KeyAccess.Read;
import dev.driftwood.lab.chaos.check.KeyAccess.Refusal;
import dev.driftwood.lab.chaos.check.KeyAccess.Sign;
import dev.driftwood.lab.chaos.check.KeyAccess.Write;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32;

/**
 * Whether one key is linearizable, without a search.
 *
 * <p>Versions rise, and no two writes have the same bytes. So there is only one order to try: writes by version, each
 * followed by its reads. That order is a linearization exactly if it never puts an access ahead of one that ended
 * before it began, every read has its version's bytes, and every condition held in the state before its write.
 *
 * <p>A write in doubt joins the order when a read finds its bytes. One that nobody saw can be left out, except that it
 * may explain a glimpse. A glimpse names no version, so it is judged on its own: some state that the order allows
 * within its span must show its sign. That is necessary but not sufficient, so this never raises a false alarm, and
 * can miss only a contradiction among glimpses alone.
 */
final class KeyCheck {
    /** The state before the first write. */
    private static final long UNWRITTEN = 0;

    private final String key;
    private final List<KeyAccess> accesses;
    private final List<Violation> violations = new ArrayList<>();
    private final NavigableMap<Long, Write> writes = new TreeMap<>();
    private final Map<Long, Digest> contents = new HashMap<>();
    private final List<Doubt> unseen;
    private final List<Placed> order = new ArrayList<>();

    /** An access whose place in the order is known. */
    private record Placed(long version, boolean reads, Actor by) {
        static final Comparator<Placed> IN_ORDER = Comparator.comparingLong(Placed::version)
                .thenComparing(Placed::reads)
                .thenComparingLong(placed -> placed.by().span().start());

        @Override
        public String toString() {
            return by.name() + (reads ? " read" : " wrote") + " version " + version;
        }
    }

    private KeyCheck(String key, List<KeyAccess> accesses) {
        this.key = key;
        this.accesses = accesses;
        this.unseen = new ArrayList<>(all(Doubt.class));
    }

    static List<Violation> of(String key, List<KeyAccess> accesses) {
        var check = new KeyCheck(key, accesses);
        check.all(Write.class).forEach(check::place);
        check.all(Read.class).forEach(check::place);
        check.workOutContents();
        check.all(Read.class).forEach(check::checkBytes);
        check.checkRealTime();
        check.writes.values().forEach(check::checkCondition);
        check.all(Glimpse.class).forEach(check::checkGlimpse);
        return check.violations;
    }

    private void place(Write write) {
        Write rival = writes.putIfAbsent(write.version(), write);
        if (rival != null || write.version() <= UNWRITTEN) {
            String other = rival == null ? "the unwritten key" : rival.by().name();
            broke(
                    Promise.LINEARIZABLE,
                    write.by(),
                    rival == null ? write.by() : rival.by(),
                    "%s and %s both have version %d".formatted(other, write.by().name(), write.version()));
        }
        order.add(new Placed(write.version(), false, write.by()));
    }

    private void place(Read read) {
        order.add(new Placed(read.version(), true, read.by()));
        if (writes.containsKey(read.version())) {
            return;
        }
        var found = new Change.Replace(read.content());
        Optional<Doubt> source =
                unseen.stream().filter(doubt -> doubt.change().equals(found)).findFirst();
        if (source.isPresent()) {
            Doubt doubt = source.get();
            unseen.remove(doubt);
            var open = new Span(doubt.by().span().start(), Span.NEVER);
            var by = new Actor(doubt.by().name(), open, doubt.by().staleness());
            place(new Write(key, by, read.version(), found, doubt.condition()));
        } else {
            String what = "%s read version %d, %s".formatted(read.by().name(), read.version(), originOf(found));
            broke(Promise.ONCE, read.by(), read.by(), what);
        }
    }

    private String originOf(Change found) {
        for (Write write : writes.values()) {
            if (write.change().equals(found)) {
                return "which repeats what " + write.by().name() + " wrote as version " + write.version();
            }
        }
        return all(Refusal.class).stream()
                .filter(refusal -> refusal.change().equals(found))
                .map(refusal -> "which is from a refused " + refusal.by().name())
                .findFirst()
                .orElse("which no reply accounts for");
    }

    /** The workload never mixes appends with other writes on one key. */
    private void workOutContents() {
        var crc = new CRC32();
        long size = 0;
        for (Write write : writes.values()) {
            if (write.change() instanceof Change.Append(var line)) {
                byte[] bytes = line.bytes();
                crc.update(bytes);
                size += bytes.length;
                contents.put(write.version(), new Digest(size, crc.getValue()));
            } else if (write.change() instanceof Change.Replace(var content) && content != null) {
                contents.put(write.version(), content);
            }
        }
    }

    private void checkBytes(Read read) {
        Write write = writes.get(read.version());
        if (write == null) {
            return;
        }
        Digest written = contents.computeIfAbsent(read.version(), _ -> read.content());
        if (isMissingAt(read.version()) || !written.equals(read.content())) {
            String what = "%s read version %d as %s, but %s left %s"
                    .formatted(
                            read.by().name(),
                            read.version(),
                            read.content(),
                            write.by().name(),
                            isMissingAt(read.version()) ? "nothing" : written);
            broke(Promise.SAVED, write.by(), read.by(), what);
        }
    }

    private void checkRealTime() {
        order.sort(Placed.IN_ORDER);
        Placed firstToEnd = null;
        for (Placed access : order.reversed()) {
            if (firstToEnd != null
                    && firstToEnd.by().span().precedes(access.by().span())) {
                Promise promise = access.reads() ? access.by().staleness() : Promise.LINEARIZABLE;
                broke(promise, firstToEnd.by(), access.by(), firstToEnd + ", and only afterwards " + access);
            }
            if (firstToEnd == null
                    || access.by().span().end() < firstToEnd.by().span().end()) {
                firstToEnd = access;
            }
        }
    }

    private void checkCondition(Write write) {
        long before = Optional.ofNullable(writes.lowerKey(write.version())).orElse(UNWRITTEN);
        boolean held = write.condition() == Request.ALWAYS
                || holdsAt(before, write.condition())
                || (write.condition() == Request.IF_ABSENT && mayHaveMet(write.by(), new Sign.Missing()));
        if (!held) {
            String what = "%s wrote version %d on the condition of version %d, but it replaced version %d"
                    .formatted(write.by().name(), write.version(), write.condition(), before);
            broke(Promise.LINEARIZABLE, writes.getOrDefault(before, write).by(), write.by(), what);
        }
    }

    private void checkGlimpse(Glimpse glimpse) {
        Span span = glimpse.by().span();
        long oldest = UNWRITTEN;
        long newest = Long.MAX_VALUE;
        for (Placed access : order) {
            if (access.by().span().precedes(span)) {
                oldest = Math.max(oldest, access.version());
            } else if (span.precedes(access.by().span())) {
                newest = Math.min(newest, access.reads() ? access.version() : access.version() - 1);
            }
        }
        var states = new ArrayList<>(
                writes.subMap(oldest, true, Math.max(oldest, newest), true).keySet());
        if (oldest == UNWRITTEN) {
            states.addFirst(UNWRITTEN);
        }
        if (states.stream().noneMatch(state -> shows(state, glimpse.sign()))
                && !mayHaveMet(glimpse.by(), glimpse.sign())) {
            String what = "%s found %s, which fits none of the versions that it could have met: %s"
                    .formatted(glimpse.by().name(), glimpse.sign(), states);
            Write last = writes.get(oldest);
            broke(glimpse.by().staleness(), last == null ? glimpse.by() : last.by(), glimpse.by(), what);
        }
    }

    private boolean shows(long version, Sign sign) {
        Digest content = contents.get(version);
        return switch (sign) {
            case Sign.Missing _ -> isMissingAt(version);
            case Sign.Sized(long size) -> !isMissingAt(version) && (content == null || content.size() == size);
            case Sign.Failed(long condition) -> condition != Request.ALWAYS && !holdsAt(version, condition);
        };
    }

    /** Whether a write that nobody saw, and that was sent early enough, would have left this sign. */
    private boolean mayHaveMet(Actor looker, Sign sign) {
        return unseen.stream()
                .filter(doubt -> !looker.span().precedes(doubt.by().span()))
                .map(Doubt::change)
                .anyMatch(change -> switch (sign) {
                    case Sign.Missing _ -> change instanceof Change.Remove;
                    case Sign.Sized(long size) ->
                        change instanceof Change.Replace(var content) && content != null && content.size() == size;
                    case Sign.Failed(long condition) ->
                        condition > Request.IF_ABSENT
                                || (condition == Request.IF_ABSENT && change instanceof Change.Replace);
                });
    }

    private boolean holdsAt(long version, long condition) {
        return condition == Request.IF_ABSENT ? isMissingAt(version) : version == condition;
    }

    private boolean isMissingAt(long version) {
        Write write = writes.get(version);
        return write == null || write.change() instanceof Change.Remove;
    }

    private <T extends KeyAccess> List<T> all(Class<T> type) {
        return accesses.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private void broke(Promise promise, Actor one, Actor other, String what) {
        long start = Math.min(one.span().start(), other.span().start());
        long end = Math.max(one.span().start(), other.span().start());
        violations.add(new Violation(promise, key, new Span(start, end), what));
    }
}
