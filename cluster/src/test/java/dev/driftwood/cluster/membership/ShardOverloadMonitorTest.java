package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardOverloadMonitorTest {
    private static final long BYTES = 1000;
    private static final int RATE = 100;
    private static final List<KeyHash> SPREAD = IntStream.range(0, 256)
            .mapToObj(number -> KeyHash.of("key " + number))
            .toList();

    private final VirtualClock clock = new VirtualClock(0);
    private final ShardOverloadMonitor strain =
            new ShardOverloadMonitor(new SplitPolicy.Limits(BYTES, RATE), HashRange.ALL, clock);
    private long commands;

    @Test
    void aShardAtItsLimitsNeverSplits() {
        assertThat(isStrainedAfter(600, BYTES, RATE, SPREAD)).isFalse();
    }

    @Test
    void oneThatIsTooLargeSplitsAfterAMinute() {
        assertThat(isStrainedAfter(58, BYTES + 1, 0, List.of())).isFalse();
        assertThat(isStrainedAfter(4, BYTES + 1, 0, List.of())).isTrue();
    }

    @Test
    void burstsSplitNothingButALastingLoadDoes() {
        for (int burst = 0; burst < 5; burst++) {
            assertThat(isStrainedAfter(50, 0, 10 * RATE, SPREAD)).isFalse();
            assertThat(isStrainedAfter(2, 0, 0, SPREAD)).isFalse();
        }
        assertThat(isStrainedAfter(62, 0, RATE + 1, SPREAD)).isTrue();
    }

    @Test
    void oneHotKeySplitsNothing() {
        var keys = new ArrayList<>(Collections.nCopies(200, KeyHash.of("viral")));
        keys.addAll(SPREAD.subList(0, 56));

        assertThat(isStrainedAfter(600, 0, 10 * RATE, keys)).isFalse();
    }

    private boolean isStrainedAfter(int seconds, long bytes, int rate, List<KeyHash> keys) {
        boolean isStrained = false;
        for (int second = 0; second < seconds; second += 2) {
            clock.sleep(Duration.ofSeconds(2));
            commands += 2L * rate;
            isStrained |= strain.look(bytes, new Replica.Commands(commands, keys));
        }
        return isStrained;
    }
}
