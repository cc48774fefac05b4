package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Event.Saturation;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Whether each version under a trigger's prefix was acted on exactly once, and nothing else was. A version may be
 * left out only if its object was deleted before its turn, and nothing is committed for it after that. The workload writes under a
 * prefix only after its trigger has been made, and the trigger appends two lines to the object's tally for each version.
 */
final class TriggerCheck {
    private static final int LINES_QUOTED = 4;

    /** A backlog that built up while nodes were busy takes a while to drain. */
    private static final long DRAINING_MICROS = 60_000_000;

    /** What the rest of the history shows of one object's versions. */
    private static final class Versions {
        final TreeSet<Long> written = new TreeSet<>();
        final Set<Long> deletions = new HashSet<>();
        final Set<Long> drafts = new HashSet<>();
        final TreeMap<Long, Span> savedWrites = new TreeMap<>();
        final TreeMap<Long, Span> savedDeletions = new TreeMap<>();
        boolean mayHaveBeenDeleted;
        boolean isInDoubt;
        boolean hasADeletionInDoubt;
        long lastFoundAt = -1;
        long lastMissedAt = -1;

        /** Without deletions they are consecutive but for drafts, so even one that nobody saw must have existed. */
        Set<Long> certain() {
            Stream<Long> numbers = mayHaveBeenDeleted || written.isEmpty()
                    ? written.stream()
                    : LongStream.rangeClosed(written.first(), written.last()).boxed();
            return numbers.filter(version -> !drafts.contains(version)).collect(Collectors.toCollection(TreeSet::new));
        }

        /** The audit has read the last version, unless that is a deletion. */
        boolean mayInclude(long version) {
            return certain().contains(version)
                    || (isInDoubt
                            && !deletions.contains(version)
                            && !drafts.contains(version)
                            && (mayHaveBeenDeleted || (!written.isEmpty() && version < written.first())));
        }

        /** A deletion whose number nobody heard must fit among the later numbers, or have left the object missing. */
        boolean mayBeDeletedAfter(long version) {
            return deletions.stream().anyMatch(deletion -> deletion > version && !drafts.contains(deletion))
                    || (hasADeletionInDoubt
                            && (lastMissedAt >= lastFoundAt
                                    || written.tailSet(version, false).size() < written.last() - version));
        }

        /** The first that certainly came after the version. One that its own invocation undid deleted nothing. */
        Optional<Map.Entry<Long, Span>> deletionAfter(long version) {
            return savedDeletions.tailMap(version, false).entrySet().stream()
                    .filter(deletion -> !drafts.contains(deletion.getKey()))
                    .findFirst();
        }

        /** Calls begin in the order of their versions, unless a fault has made one late. So a later one shows that this had its turn. */
        boolean wasOvertaken(long version, Set<Long> actedOn, Predicate<Span> wasCalm) {
            Span write = savedWrites.get(version);
            return write != null
                    && !hasADeletionInDoubt
                    && deletionAfter(version)
                            .filter(deletion ->
                                    actedOn.stream().anyMatch(later -> version < later && later < deletion.getKey()))
                            .filter(deletion -> wasCalm.test(new Span(
                                    write.start() - DRAINING_MICROS,
                                    deletion.getValue().end())))
                            .isPresent();
        }

        void add(KeyAccess access) {
            switch (access) {
                case KeyAccess.Write write
                when write.change() instanceof KeyAccess.Change.Remove -> {
                    mayHaveBeenDeleted = true;
                    isInDoubt |= write.version() == 0;
                    hasADeletionInDoubt |= write.version() == 0;
                    deletions.add(write.version());
                    savedDeletions.put(write.version(), write.by().span());
                }
                case KeyAccess.Write write
                when write.version() > 0 -> {
                    written.add(write.version());
                    savedWrites.put(write.version(), write.by().span());
                }
                case KeyAccess.Write _ -> isInDoubt = true;
                case KeyAccess.Draft draft -> drafts.add(draft.version());
                case KeyAccess.Read read -> {
                    written.add(read.version());
                    lastFoundAt = Math.max(lastFoundAt, read.by().span().start());
                }
                case KeyAccess.Glimpse(var _, var by, KeyAccess.Sign.Missing _) ->
                    lastMissedAt = Math.max(lastMissedAt, by.span().start());
                case KeyAccess.Doubt doubt -> {
                    isInDoubt = true;
                    hasADeletionInDoubt |= doubt.change() instanceof KeyAccess.Change.Remove;
                    mayHaveBeenDeleted |= hasADeletionInDoubt;
                }
                default -> {}
            }
        }
    }

    private TriggerCheck() {}

    /** @param wasCalm whether a span had no fault and no busy node */
    static List<Violation> of(List<Call> calls, List<KeyAccess> accesses, Predicate<Span> wasCalm) {
        Map<Request.Tally, List<Call>> reads = new HashMap<>();
        List<Call> triggers = new ArrayList<>();
        for (Call call : calls) {
            if (call.request() instanceof Request.Tally tally) {
                reads.computeIfAbsent(tally, _ -> new ArrayList<>()).add(call);
            } else if (call.request() instanceof Request.Watch && call.reply() instanceof Reply.Saved) {
                triggers.add(call);
            }
        }
        NavigableMap<String, Versions> objects = new TreeMap<>();
        if (!triggers.isEmpty()) {
            accesses.forEach(access ->
                    objects.computeIfAbsent(access.key(), _ -> new Versions()).add(access));
        }
        List<Violation> violations = new ArrayList<>();
        for (Call made : triggers) {
            var watch = (Request.Watch) made.request();
            objects.subMap(watch.subject(), watch.subject() + Character.MAX_VALUE)
                    .forEach((object, versions) -> {
                        List<Call> all = reads.getOrDefault(new Request.Tally(object, watch.trigger()), List.of());
                        Optional<Call> read = all.reversed().stream().findFirst();
                        Optional<List<String>> tally = read.flatMap(TriggerCheck::linesOf);
                        flawOf(tally, versions, wasCalm)
                                .or(() -> commitAfterADeletion(tally.orElseThrow(), all, versions))
                                .ifPresent(flaw -> violations.add(new Violation(
                                        Promise.TRIGGERED,
                                        object,
                                        read.orElse(made).span(),
                                        "trigger " + watch.trigger() + " " + flaw)));
                    });
        }
        return violations;
    }

    /**
     * No client sees a triggered invocation accepted, so it is timed from when its first line was seen. Until then its
     * event may be waiting for a busy node. If none has lately been busy, it is timed from the write that caused it. Its
     * object is written just once, so it has no other invocation to wait for.
     */
    static List<Violation> lateAmong(List<Call> calls, FaultConditions conditions, List<Saturation> saturations) {
        Map<String, Call> writes = new HashMap<>();
        Set<String> jobs = new HashSet<>();
        Map<Request.Tally, Long> seenRunning = new HashMap<>();
        Map<String, Violation> late = new TreeMap<>();
        for (Call call : calls) {
            String object = call.request().subject();
            Call write = writes.get(object);
            if (call.request() instanceof Request.Put && call.reply() instanceof Reply.Saved) {
                writes.put(object, call);
            } else if (mayHaveDeleted(call)) {
                writes.remove(object);
            } else if (call.request() instanceof Request.StartJob start) {
                jobs.add(start.job());
            } else if (call.request() instanceof Request.Tally tally
                    && !jobs.contains(tally.trigger())
                    && write != null
                    && lacksLine(1, call, write)) {
                if (!lacksLine(0, call, write)) {
                    seenRunning.putIfAbsent(tally, call.span().end());
                }
                var lately = new Span(
                        write.span().end() - DRAINING_MICROS, call.span().start());
                long from = saturations.stream().anyMatch(busy -> busy.span().overlaps(lately))
                        ? seenRunning.getOrDefault(tally, Span.NEVER)
                        : write.span().end();
                var span = new Span(Math.min(from, lately.end()), lately.end());
                Duration waited = conditions.reachable().longestWithin(span, List.of(object, tally.key()));
                if (waited.compareTo(OutcomeCheck.TIME_TO_OUTCOME) > 0) {
                    String what = "trigger %s had not finished with it after %d s with a majority"
                            .formatted(tally.trigger(), waited.toSeconds());
                    late.put(object, new Violation(Promise.ANSWER, object, span, what));
                }
            }
        }
        return List.copyOf(late.values());
    }

    private static boolean mayHaveDeleted(Call call) {
        return call.request() instanceof Request.Delete
                && (call.reply() instanceof Reply.Saved || ClientAccesses.leavesDoubt(call.reply()));
    }

    private static boolean lacksLine(int line, Call read, Call write) {
        String label = Request.Tally.label(Long.toString(((Reply.Saved) write.reply()).version()), line);
        return linesOf(read).filter(lines -> !lines.contains(label)).isPresent();
    }

    static Optional<List<String>> linesOf(Call read) {
        return switch (read.reply()) {
            case Reply.Found found -> Optional.ofNullable(found.lines());
            case Reply.Problem problem when problem.status() == 404 -> Optional.of(List.of());
            default -> Optional.empty();
        };
    }

    /** It came too late if it follows the lines of a version above the deletion, or if a read that began after the deletion lacks it. */
    private static Optional<String> commitAfterADeletion(List<String> tally, List<Call> reads, Versions versions) {
        long highest = 0;
        for (String line : tally) {
            long version = Request.Tally.versionOf(line);
            highest = Math.max(highest, version);
            var deletion = versions.deletionAfter(version).orElse(null);
            if (deletion != null
                    && (highest > deletion.getKey()
                            || reads.stream()
                                    .filter(read -> deletion.getValue().precedes(read.span()))
                                    .flatMap(read -> linesOf(read).stream())
                                    .anyMatch(lines -> !lines.contains(line)))) {
                return Optional.of("committed for version " + version + " after its object had been deleted");
            }
        }
        return Optional.empty();
    }

    private static Optional<String> flawOf(Optional<List<String>> tally, Versions versions, Predicate<Span> wasCalm) {
        if (tally.isEmpty()) {
            return Optional.of("left a tally that could not be read");
        }
        Map<Long, List<String>> byVersion = tally.get().stream()
                .collect(Collectors.groupingBy(Request.Tally::versionOf, TreeMap::new, Collectors.toList()));
        for (var acted : byVersion.entrySet()) {
            String version = acted.getKey().toString();
            if (!acted.getValue().equals(List.of(Request.Tally.label(version, 0), Request.Tally.label(version, 1)))) {
                return Optional.of("did not make each of its two writes once for version " + version + ": "
                        + acted.getValue().stream().limit(LINES_QUOTED).toList());
            }
            if (!versions.mayInclude(acted.getKey())) {
                return Optional.of("acted on version " + version + ", which no write made");
            }
        }
        List<String> lines = tally.get();
        for (int first = 0; first < lines.size(); first += 2) {
            if (Request.Tally.versionOf(lines.get(first)) != Request.Tally.versionOf(lines.get(first + 1))) {
                return Optional.of("ran for two versions at once: " + lines.subList(first, first + 2));
            }
        }
        return versions.certain().stream()
                .filter(version -> !byVersion.containsKey(version))
                .filter(version -> !versions.mayBeDeletedAfter(version)
                        || versions.wasOvertaken(version, byVersion.keySet(), wasCalm))
                .findFirst()
                .map(version -> "never acted on version " + version);
    }
}
