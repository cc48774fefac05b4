package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.lab.chaos.history.Event.Replica;
import dev.driftwood.lab.chaos.history.Span;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Whether each group's replicas agree at the end. A client reads few of their rows, and none of their configurations. */
final class ReplicaCheck {
    private ReplicaCheck() {}

    static List<Violation> of(List<Replica> replicas, Span audit) {
        return byGroup(replicas).stream()
                .flatMap(group -> flawOf(group).stream()
                        .map(flaw ->
                                new Violation(Promise.ALIKE, group.getFirst().group(), audit, flaw)))
                .toList();
    }

    /** How many stood at the same entry as another. */
    static long comparedAmong(List<Replica> replicas) {
        return byGroup(replicas).stream()
                .flatMap(group -> group.stream()
                        .filter(one ->
                                group.stream().anyMatch(other -> !other.equals(one) && other.index() == one.index())))
                .count();
    }

    private static Collection<List<Replica>> byGroup(List<Replica> replicas) {
        return replicas.stream()
                .collect(groupingBy(Replica::group, TreeMap::new, toList()))
                .values();
    }

    private static Optional<String> flawOf(List<Replica> group) {
        for (Replica one : group) {
            for (Replica other : group) {
                if (one.index() == other.index() && one.entries() != other.entries()) {
                    return Optional.of("%s and %s have different entries up to %d"
                            .formatted(one.member(), other.member(), one.index()));
                }
                if (one.index() == other.index() && !one.rows().equals(other.rows())) {
                    return Optional.of("after entry %d, %s has the tables %s, and %s has %s"
                            .formatted(one.index(), one.member(), one.rows(), other.member(), other.rows()));
                }
            }
            if (!one.votersInMap().isEmpty() && !one.votersInMap().equals(one.votersInLog())) {
                return Optional.of("its voters are %s in the map, but %s in the log of %s"
                        .formatted(one.votersInMap(), one.votersInLog(), one.member()));
            }
        }
        return Optional.empty();
    }
}
