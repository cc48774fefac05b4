package dev.driftwood.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardSweepTest {
    private static final Duration OUTAGE = Duration.ofSeconds(18);

    private final VirtualClock clock = new VirtualClock(0);
    private final Queue<HashRange> done = new ConcurrentLinkedQueue<>();

    @Test
    void eachHashIsDoneOnceThoughHalfOfTheShardsAreAlwaysDownAndTheMapIsBehind() {
        List<HashRange> real = ranges(9);
        Set<HashRange> downFirst = Set.copyOf(IntStream.range(0, real.size() / 2)
                .mapToObj(place -> real.get(2 * place + place % 2))
                .toList());
        var waited = new AtomicBoolean();

        ShardSweep.wholly(ranges(7), this::deadline, (hashes, deadline) -> {
            HashRange shard = real.stream()
                    .filter(range -> range.first() == hashes.first())
                    .findAny()
                    .orElseThrow();
            synchronized (this) {
                if (downFirst.contains(shard) != waited.get()) {
                    if (deadline.remaining().compareTo(OUTAGE) < 0) {
                        throw new NotApplied("it is down");
                    }
                    waited.set(!waited.get());
                }
            }
            done.add(shard);
            return shard.last();
        });

        assertThat(done).containsExactlyInAnyOrderElementsOf(real);
    }

    @Test
    void shardsThatStayDownHoldUpNoOthersAndAreReturned() {
        List<HashRange> shards = ranges(8);
        List<HashRange> down = shards.subList(0, 2 * ShardSweep.SHARDS_AT_ONCE);
        Deadline end = Deadline.after(clock, Duration.ofSeconds(7));

        List<HashRange> missed = ShardSweep.asFarAsPossible(shards, () -> end, (hashes, deadline) -> {
            if (down.contains(hashes)) {
                if (deadline.remaining().equals(end.remaining())) {
                    clock.sleep(end.remaining());
                }
                throw new NotApplied("it is down");
            } else if (deadline.hasPassed()) {
                throw new NotApplied("no time is left");
            }
            return hashes.last();
        });

        assertThat(missed).containsExactlyInAnyOrderElementsOf(down);
    }

    @Test
    void onlyTheHalfThatDidNotAnswerIsLeft() {
        List<HashRange> missed = ShardSweep.asFarAsPossible(List.of(HashRange.ALL), this::deadline, (hashes, _) -> {
            if (hashes.first() >= 0) {
                throw new NotApplied("it is down");
            }
            return -1;
        });

        assertThat(missed).containsExactly(HashRange.ALL.upperHalf());
    }

    @Test
    void aThousandLookUpsSitOutOneOutageAndNotOneForEachFewKeys() {
        List<Integer> keys = IntStream.range(0, 1000).boxed().toList();
        var outages = new AtomicInteger();

        List<Integer> found = ShardSweep.lookUp(keys, key -> KeyHash.of("k" + key), deadline(), (key, deadline) -> {
            synchronized (this) {
                if (key % 4 == outages.get() % 4) {
                    if (deadline.remaining().compareTo(OUTAGE) < 0) {
                        throw new StoreException.Unavailable("it is down", null);
                    }
                    clock.sleep(OUTAGE);
                    outages.incrementAndGet();
                }
            }
            return key;
        });

        assertThat(found).isEqualTo(keys);
        assertThat(outages).hasValue(1);
    }

    private Deadline deadline() {
        return Deadline.after(clock, ShardSweep.TIME_TO_SIT_OUT_A_CRASH);
    }

    private static List<HashRange> ranges(int splits) {
        return splits == 0
                ? List.of(HashRange.ALL)
                : ranges(splits - 1).stream()
                        .flatMap(range -> Stream.of(range.lowerHalf(), range.upperHalf()))
                        .toList();
    }
}
