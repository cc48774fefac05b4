package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifiedWallClockTest {
    private static final long NOW = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
    private static final long YEAR = Duration.ofDays(365).toMillis();

    private final VirtualClock clock = new VirtualClock(0);
    private long own = NOW;
    private List<Long> others = List.of(NOW, NOW, NOW);
    private int nodes = 3;
    private int questions;
    private Duration delay = Duration.ZERO;
    private final VerifiedWallClock verified =
            new VerifiedWallClock(() -> Instant.ofEpochMilli(own + elapsed()), clock, (_, _, _) -> {
                questions++;
                clock.sleep(delay);
                return new VerifiedWallClock.Readings(
                        others.stream().map(time -> time + elapsed()).toList(), nodes > 1 && others.size() == 1, nodes);
            });

    @Test
    void aNodeThatBootsIn1970DatesItsFirstWriteByTheOthersEvenIfOneIsDown() {
        own = 0;
        others = List.of(0L, NOW);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aSoundClockIsComparedOnceAndAgainWhenItJumps() {
        assertThat(List.of(date(), date())).containsOnly(NOW);
        assertThat(questions).isEqualTo(1);

        own = NOW - YEAR;
        assertThat(date()).isEqualTo(NOW);
        own = NOW;
        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void oneClockThatIsAheadMovesNoDate() {
        others = List.of(NOW + YEAR, NOW + 1_500, NOW);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void norDoesItIfItIsTheWritersOwn() {
        own = NOW + YEAR;
        others = List.of(NOW + YEAR, NOW, NOW);

        assertThat(List.of(date(), date())).containsOnly(NOW);
    }

    @Test
    void aClockThatIsSecondsWrongEitherWayMovesNoDate() {
        for (long error : List.of(20_000L, -20_000L, 3_000L, -3_000L)) {
            own = NOW + error;
            others = List.of(own, NOW, NOW);

            assertThat(List.of(date(), date())).containsOnly(NOW);
        }
    }

    @Test
    void aSlowAnswerIsNotTakenForAWrongClock() {
        delay = Duration.ofSeconds(4);
        date();

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aMinorityThatIsBehindSetsNoClockBack() {
        nodes = 7;
        others = List.of(NOW, 0L, 0L);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void norDoesItIfItIsMostOfThoseThatAnswer() {
        nodes = 5;
        others = List.of(NOW, 0L, 0L);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void norDoesTheOnlyStorageNodeThatOfAComputeNode() {
        nodes = 1;
        others = List.of(0L);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aNodeThatHearsOnlyItselfDatesNothing() {
        own = 0;
        others = List.of(0L);
        assertThatThrownBy(this::date).isInstanceOf(StoreException.Unavailable.class);
        others = List.of(0L, NOW, NOW);

        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aSoleNodeWritesAloneButAsksAgain() {
        nodes = 1;
        own = 0;
        others = List.of(0L);
        assertThat(date()).isZero();

        nodes = 3;
        others = List.of(0L, NOW, NOW);
        clock.sleep(Duration.ofMinutes(1));
        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aMinorityConfirmsAClockOnlyForOneWrite() {
        nodes = 5;
        own = 0;
        others = List.of(0L, 0L);
        assertThat(date()).isZero();

        others = List.of(0L, NOW, NOW);
        assertThat(date()).isEqualTo(NOW);
    }

    @Test
    void aClockThatWasWrongWithTheOthersFollowsThemOnceTheyAreRight() {
        assertThat(date()).isEqualTo(NOW);
        others = List.of(NOW, NOW + YEAR, NOW + YEAR);
        clock.sleep(Duration.ofMinutes(1));

        assertThat(List.of(date(), date())).containsOnly(NOW + YEAR);
    }

    @Test
    void aConfirmedClockStaysInUseWhileNobodyAnswers() {
        assertThat(date()).isEqualTo(NOW);
        others = List.of(NOW);
        clock.sleep(Duration.ofMinutes(1));

        assertThat(List.of(date(), date())).containsOnly(NOW);
        assertThat(questions).isEqualTo(2);
    }

    private long date() {
        return verified.now(KeyHash.of("b/k"), Deadline.after(clock, Duration.ofSeconds(5)))
                        .toEpochMilli()
                - elapsed();
    }

    private long elapsed() {
        return Duration.ofNanos(clock.nanos()).toMillis();
    }
}
