package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MedianClockTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final int HOUR = 3600;

    private Duration elapsed = Duration.ZERO;
    private int ownErrorSeconds;
    private final MedianClock clock =
            new MedianClock(() -> now().plusSeconds(ownErrorSeconds), () -> elapsed.toNanos());

    @ParameterizedTest
    @ValueSource(ints = {HOUR, -HOUR})
    void aNodeThatIsCutOffKnowsTheTimeThoughItsOwnClockIsWrong(int errorSeconds) {
        hear("a", 0);
        hear("b", 0);
        ownErrorSeconds = errorSeconds;
        elapsed = Duration.ofMinutes(10);

        assertThat(clock.earliest()).isEqualTo(clock.latest()).isEqualTo(now());
    }

    @ParameterizedTest
    @ValueSource(ints = {HOUR, -HOUR})
    void aPeersWrongClockIsOutvoted(int errorSeconds) {
        hear("a", errorSeconds);
        hear("a", errorSeconds);
        hear("b", 0);

        assertThat(clock.earliest()).isEqualTo(clock.latest()).isEqualTo(now());
    }

    @ParameterizedTest
    @ValueSource(ints = {HOUR, -HOUR})
    void ofTwoClocksTheRightOneIsWithinTheBounds(int errorSeconds) {
        hear("a", errorSeconds);

        assertThat(now()).isBetween(clock.earliest(), clock.latest());
    }

    @Test
    void clocksThatHaveBeenSetAreBelieved() {
        hear("a", HOUR);
        hear("b", HOUR);
        hear("a", 0);

        assertThat(clock.latest()).isEqualTo(now());
    }

    @ParameterizedTest
    @ValueSource(ints = {HOUR, -HOUR})
    void clocksThatAreCorrectedDuringACutAreNotOutvotedByThoseThatCannotBeHeard(int errorSeconds) {
        List.of("a", "b", "c", "near").forEach(peer -> hear(peer, errorSeconds));
        hear("near", 0);

        assertThat(now()).isBetween(clock.earliest(), clock.latest());
    }

    @ParameterizedTest
    @ValueSource(ints = {HOUR, -HOUR})
    void aWrongClockIsOutvotedThoughItWasHeardLast(int errorSeconds) {
        hear("a", 0);
        hear("b", errorSeconds);

        assertThat(clock.earliest()).isEqualTo(clock.latest()).isEqualTo(now());
    }

    @Test
    void aLateReplyDoesNotSetAClockBack() {
        elapsed = Duration.ofSeconds(5);
        clock.heard(new NodeId("a", 1), START.toEpochMilli(), 0, elapsed.toNanos());

        assertThat(clock.earliest()).isEqualTo(now());
    }

    @Test
    @ExpectedToFail(
            issue = "If most clocks go wrong during a cut, changing a trigger's prefix can miss writes",
            with = "the time of a replacement")
    void aNodeKnowsTheTimeThoughMostClocksHaveBeenSetBack() {
        hear("a", 0);
        hear("cut-off", 0);
        ownErrorSeconds = -HOUR;
        hear("a", -HOUR);

        assertThat(clock.latest()).as("the time of a replacement").isEqualTo(now());
    }

    private void hear(String peer, int errorSeconds) {
        long millis = now().plusSeconds(errorSeconds).toEpochMilli();
        clock.heard(new NodeId(peer, 1), millis, elapsed.toNanos(), elapsed.toNanos());
    }

    private Instant now() {
        return START.plus(elapsed);
    }
}
