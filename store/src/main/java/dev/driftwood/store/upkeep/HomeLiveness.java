package dev.driftwood.store.upkeep;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out which homes serve, before their receipts are dropped. Only an answer from the shard shows that, since one whose nodes all run
 * can still need a revival. The shards that this node leads share the answers. Thread-safe.
 */
final class HomeLiveness {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration ANSWER_LIFE = Duration.ofSeconds(10);
    private static final int ASKED_AT_ONCE = 32;

    private record Answer(Optional<HashRange> served, Deadline expiry) {}

    private final ShardClient shards;
    private final MonotonicClock clock;
    private final Map<HashRange, Answer> answers = new ConcurrentHashMap<>();

    HomeLiveness(ShardClient shards, MonotonicClock clock) {
        this.shards = shards;
        this.clock = clock;
    }

    /** All hashes, but for the shards of those of these homes that answer. */
    List<HashRange> unheardAfterAsking(Collection<KeyHash> homes) {
        Map<KeyHash, HashRange> served = new ConcurrentHashMap<>();
        Concurrently.forEach(
                homes, ASKED_AT_ONCE, home -> servedAround(home).ifPresent(range -> served.put(home, range)));
        return allBut(served.values());
    }

    private Optional<HashRange> servedAround(KeyHash home) {
        HashRange mapped = shards.rangeAround(home);
        Answer answer = answers.get(mapped);
        if (answer == null || answer.expiry().hasPassed()) {
            answer = new Answer(ask(home, mapped), Deadline.after(clock, ANSWER_LIFE));
            answers.put(mapped, answer);
        }
        return answer.served();
    }

    /** The map may not have heard of a split, and a shard that has never split does not know its range. */
    private Optional<HashRange> ask(KeyHash home, HashRange mapped) {
        try {
            return Optional.of(
                            shards.status(home, Deadline.after(clock, PATIENCE)).range())
                    .filter(mapped::overlaps)
                    .map(own ->
                            new HashRange(Math.max(own.first(), mapped.first()), Math.min(own.last(), mapped.last())));
        } catch (StoreException.Unavailable _) {
            return Optional.empty();
        }
    }

    private static List<HashRange> allBut(Collection<HashRange> ranges) {
        var gaps = new ArrayList<HashRange>();
        Optional<HashRange> rest = Optional.of(HashRange.ALL);
        for (HashRange range : ranges.stream()
                .sorted(Comparator.comparingLong(HashRange::first))
                .toList()) {
            rest.filter(left -> left.first() < range.first())
                    .ifPresent(left -> gaps.add(new HashRange(left.first(), range.first() - 1)));
            rest = rest.flatMap(left -> left.above(range.last()));
        }
        rest.ifPresent(gaps::add);
        return gaps;
    }
}
