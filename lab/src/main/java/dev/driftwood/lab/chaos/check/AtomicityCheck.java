package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Draft;
import dev.driftwood.lab.chaos.check.KeyAccess.Read;
import dev.driftwood.lab.chaos.check.KeyAccess.Write;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Whether each invocation's writes took effect at one moment. Once anybody has seen one of them, or has written over it, that moment
 * is past. So every key must still be linearizable if all of the invocation's writes are taken to have ended then.
 */
final class AtomicityCheck {
    private final Map<String, List<KeyAccess>> byKey;
    private final IdentityHashMap<KeyAccess, Write> endedSooner = new IdentityHashMap<>();

    AtomicityCheck(List<ScriptReplay> commits, Map<String, List<KeyAccess>> byKey) {
        this.byKey = byKey;
        for (ScriptReplay commit : commits) {
            List<Write> writes = commit.accesses.stream()
                    .filter(Write.class::isInstance)
                    .map(Write.class::cast)
                    .toList();
            if (writes.size() > 1) {
                long seenAt = writes.stream().mapToLong(this::firstSeenAt).min().orElseThrow();
                writes.forEach(write -> endedSooner.put(write, endingAt(seenAt, write)));
            }
        }
    }

    /** One moment for each commit gives them one order, which the versions of every key must follow. */
    static List<Violation> orderOf(List<ScriptReplay> commits) {
        Map<String, List<Write>> writesByKey = commits.stream()
                .flatMap(commit -> commit.accesses.stream())
                .filter(Write.class::isInstance)
                .map(Write.class::cast)
                .sorted(Comparator.comparingLong(Write::version))
                .collect(Collectors.groupingBy(Write::key));
        Map<String, List<Write>> followers = new TreeMap<>();
        Map<String, Integer> waitsFor = new HashMap<>();
        for (List<Write> writes : writesByKey.values()) {
            for (int i = 1; i < writes.size(); i++) {
                String earlier = writes.get(i - 1).by().name();
                if (!earlier.equals(writes.get(i).by().name())) {
                    followers.computeIfAbsent(earlier, _ -> new ArrayList<>()).add(writes.get(i));
                    waitsFor.merge(writes.get(i).by().name(), 1, Integer::sum);
                }
            }
        }
        var placed = new ArrayDeque<>(followers.keySet().stream()
                .filter(id -> !waitsFor.containsKey(id))
                .toList());
        while (!placed.isEmpty()) {
            for (Write next : Objects.requireNonNullElse(followers.remove(placed.remove()), List.<Write>of())) {
                if (waitsFor.merge(next.by().name(), -1, Integer::sum) == 0) {
                    placed.add(next.by().name());
                }
            }
        }
        return followers.values().stream()
                .flatMap(List::stream)
                .min(Comparator.comparingLong(write -> write.by().span().end()))
                .map(write -> new Violation(
                        Promise.ATOMIC,
                        write.key(),
                        write.by().span(),
                        "the commits around " + write.by().name() + " have different orders in different keys"))
                .stream()
                .toList();
    }

    /** For a key that is linearizable by itself. */
    List<Violation> of(String key) {
        List<KeyAccess> accesses = byKey.getOrDefault(key, List.of());
        var violations = new ArrayList<>(draftsSeenAmong(accesses));
        if (accesses.stream().anyMatch(endedSooner::containsKey)) {
            List<KeyAccess> narrowed = accesses.stream()
                    .map(access -> Objects.requireNonNullElse(endedSooner.get(access), access))
                    .toList();
            for (Violation broken : KeyCheck.of(key, narrowed)) {
                String what = "another write of the same invocation had been seen: " + broken.what();
                violations.add(new Violation(Promise.ATOMIC, key, broken.span(), what));
            }
        }
        return violations;
    }

    private long firstSeenAt(Write write) {
        return byKey.getOrDefault(write.key(), List.of()).stream()
                .filter(access -> switch (access) {
                    case Read read -> read.version() >= write.version();
                    case Write later -> later.version() >= write.version();
                    default -> false;
                })
                .mapToLong(access -> access.by().span().end())
                .min()
                .orElseThrow();
    }

    private static Write endingAt(long end, Write write) {
        Actor by = write.by();
        var span = new Span(Math.min(by.span().start(), end), end);
        return new Write(
                write.key(),
                new Actor(by.name(), span, by.staleness()),
                write.version(),
                write.change(),
                write.condition());
    }

    private static List<Violation> draftsSeenAmong(List<KeyAccess> accesses) {
        Map<Long, String> owners = new HashMap<>();
        for (KeyAccess access : accesses) {
            if (access instanceof Draft draft) {
                owners.put(draft.version(), draft.by().name());
            }
        }
        var violations = new ArrayList<Violation>();
        for (KeyAccess access : accesses) {
            if (access instanceof Read(var key, var by, long version, var _)
                    && !owners.getOrDefault(version, by.name()).equals(by.name())) {
                String what = "%s read version %d, which %s replaced before it committed"
                        .formatted(by.name(), version, owners.get(version));
                violations.add(new Violation(Promise.ATOMIC, key, by.span(), what));
            }
        }
        return violations;
    }
}
