package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressDeadlineTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final Duration HOUR = Duration.ofHours(1);

    @Test
    void aShortFileHasOneDeadlineForAllItsStepsAndALongOneEarnsMore() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, Deadline.after(MINUTE));
        Deadline first = patience.deadline();

        patience.noteProgress(1 << 20, HOUR);
        assertThat(patience.deadline()).isEqualTo(first);

        patience.noteProgress(1 << 30, HOUR);
        assertThat(patience.deadline().remaining()).isGreaterThan(HOUR);
    }

    @Test
    void aFileThatIsBarelyLongerEarnsBarelyMoreHoweverManyStepsItTakes() {
        ProgressDeadline patience = ProgressDeadline.forStream(HOUR, Deadline.after(MINUTE));
        Deadline first = patience.deadline();

        for (int step = 0; step < 100_000; step++) {
            patience.noteProgress((2 << 20) + 1, HOUR);
            patience.noteDelivered((2 << 20) + 1, (2 << 20) + 1);
        }

        assertThat(Duration.ofNanos(patience.deadline().nanoTime() - first.nanoTime()))
                .isLessThan(Duration.ofNanos(10_000));
    }

    @Test
    void aPartEarnsASecondForEach64KibThatAMajorityTakes() {
        ProgressDeadline patience = ProgressDeadline.forStream(HOUR, Deadline.after(MINUTE));
        Deadline first = patience.deadline();

        patience.noteDelivered(256 << 10, 5 << 20);
        patience.noteDelivered(256 << 10, 5 << 20);

        assertThat(Duration.ofNanos(patience.deadline().nanoTime() - first.nanoTime()))
                .isCloseTo(Duration.ofSeconds(4), Duration.ofMillis(1));
    }

    @Test
    void aSlowClientCannotSaveUpPatience() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, Deadline.after(MINUTE));

        patience.excuse(HOUR);

        assertThat(patience.deadline().remaining()).isLessThanOrEqualTo(MINUTE);
    }

    @Test
    void aCallersOwnDeadlineNeverMoves() {
        Deadline deadline = Deadline.after(MINUTE);
        ProgressDeadline patience = ProgressDeadline.until(deadline);

        patience.excuse(HOUR);
        patience.noteProgress(1 << 30, HOUR);

        assertThat(patience.deadline()).isEqualTo(deadline);
    }
}
