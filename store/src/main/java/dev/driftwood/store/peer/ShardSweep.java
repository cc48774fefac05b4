package dev.driftwood.store.peer;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes one step in each of many shards. Among thousands, some shard is always down, so it remembers which hashes are done and waits only
 * for the rest: the shards need never be up at the same time.
 *
 * <p><b>Why no hash is missed.</b> It counts hashes and not shards. Each shard says where its range ends, so the part that a split has
 * given away is still to do, even if the map has not heard of that.
 */
public final class ShardSweep {
    public static final int SHARDS_AT_ONCE = 32;

    /** Longer than a crashed node takes to return, and shorter than a client's usual timeout. */
    public static final Duration TIME_TO_SIT_OUT_A_CRASH = Duration.ofSeconds(40);

    /** While other shards wait for their turn, one that takes longer is tried again after them, with twice the time. */
    private static final Duration FIRST_TRY = Duration.ofSeconds(1);

    /** It may be repeated after it has failed. It runs on many threads at once. */
    public interface Step {
        /** Waits for the shard that has the first of the hashes, and returns the last hash that this shard has answered for. */
        long take(HashRange hashes, Deadline deadline) throws GroupFailure;
    }

    private ShardSweep() {}

    /**
     * Returns the hashes whose shards did not answer.
     *
     * @param deadlines gives one for each step
     */
    public static List<HashRange> asFarAsPossible(List<HashRange> shards, Supplier<Deadline> deadlines, Step step) {
        Queue<HashRange> missed = new ConcurrentLinkedQueue<>();
        run(shards, deadlines, step, (hashes, _) -> missed.add(hashes));
        return List.copyOf(missed);
    }

    /** Throws {@link StoreException.Unavailable} once any shard has used up its time. */
    public static void wholly(List<HashRange> shards, Supplier<Deadline> deadlines, Step step) {
        run(shards, deadlines, step, (_, failure) -> {
            throw failure instanceof StoreException.Unavailable unavailable
                    ? unavailable
                    : new StoreException.Unavailable(String.valueOf(failure.getMessage()), failure);
        });
    }

    /** Like {@link #wholly}, for a look-up of each of some keys. Returns the results in their order. */
    public static <T, R> List<R> lookUp(
            List<T> items, Function<T, KeyHash> keyOf, Deadline deadline, BiFunction<T, Deadline, R> lookUp) {
        Map<HashRange, List<T>> byKey = items.stream().collect(Collectors.groupingBy(item -> {
            long hash = keyOf.apply(item).value();
            return new HashRange(hash, hash);
        }));
        Map<T, R> found = new ConcurrentHashMap<>();
        wholly(List.copyOf(byKey.keySet()), () -> deadline, (key, until) -> {
            for (T item : byKey.getOrDefault(key, List.of())) {
                if (!found.containsKey(item)) {
                    found.put(item, lookUp.apply(item, until));
                }
            }
            return key.last();
        });
        return items.stream().map(found::get).toList();
    }

    private static void run(
            List<HashRange> shards, Supplier<Deadline> deadlines, Step step, BiConsumer<HashRange, Exception> giveUp) {
        List<HashRange> left = shards;
        for (Duration turn = FIRST_TRY; !left.isEmpty(); turn = turn.multipliedBy(2)) {
            Optional<Duration> limit = left.size() > SHARDS_AT_ONCE ? Optional.of(turn) : Optional.empty();
            Queue<HashRange> postponed = new ConcurrentLinkedQueue<>();
            Concurrently.forEach(left, SHARDS_AT_ONCE, shard -> {
                for (Optional<HashRange> rest = Optional.of(shard); rest.isPresent(); ) {
                    Deadline deadline = deadlines.get();
                    Optional<Duration> shorter = limit.filter(time -> time.compareTo(deadline.remaining()) < 0);
                    try {
                        rest = shard.above(step.take(
                                rest.get(), shorter.map(deadline::atMost).orElse(deadline)));
                    } catch (GroupFailure | StoreException.Unavailable failure) {
                        if (shorter.isPresent()) {
                            postponed.add(rest.get());
                        } else {
                            giveUp.accept(rest.get(), failure);
                        }
                        return;
                    }
                }
            });
            left = List.copyOf(postponed);
        }
    }
}
