package dev.driftwood.store.heat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ObjectHeatTest {
    private static final String CAT = "photos/cat";

    private long now;
    private final ObjectHeat heat = new ObjectHeat(() -> now);

    @Test
    void aHotKeysRateIsKnownAmongCountlessColdOnesAndFadesWhenItCools() {
        for (int i = 0; i < 50_000; i++) {
            now += 100_000;
            var _ = heat.noteServed(i % 50 == 0 ? "hot" : "cold-" + i, 2);
        }
        assertThat(heat.noteServed("hot", 1)).isBetween(380, 420);
        assertThat(heat.noteServed("cold-49999", 1)).isLessThan(4);

        now += Duration.ofSeconds(5).toNanos();
        assertThat(heat.noteServed("hot", 1)).isLessThan(5);
    }

    @Test
    void aSurgeIsHotWithinFiftyMillisecondsThoughTheTableIsFull() {
        for (int i = 0; i < 20_000; i++) {
            heat.noteOpened("photos/" + i);
        }
        for (int open = 0; open < 25; open++) {
            now += Duration.ofMillis(2).toNanos();
            heat.noteOpened(CAT);
            heat.noteOpened("photos/other-" + open);
        }

        assertThat(heat.hotObjects()).containsOnlyKeys(CAT);
    }

    @Test
    void aNodeThatSeldomOpensAnObjectBelievesItsHoldersForAWhile() {
        heat.noteOpened(CAT);
        heat.noteReported(CAT, 400, 0);
        now += Duration.ofSeconds(5).toNanos();

        assertThat(heat.isHot(KeyHash.of(CAT))).isTrue();
        assertThat(heat.opensPerSecondHere(KeyHash.of(CAT))).isLessThan(1);

        now += Duration.ofSeconds(10).toNanos();
        assertThat(heat.isHot(KeyHash.of(CAT))).isFalse();
    }

    @Test
    void holdersThatCallEverythingHotCannotMakeItRememberEverything() {
        for (int object = 0; object < 100_000; object++) {
            heat.noteOpened("photos/" + object);
            heat.noteReported("photos/" + object, 100, 0);
        }

        assertThat(heat.hotObjects()).hasSizeBetween(1, 10_000);
    }
}
