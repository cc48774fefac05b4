package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressDeadlineTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final Duration HOUR = Duration.ofHours(1);

    @Test
    void aShortFileHasOneDeadlineForAllItsStepsAndALongOneEarnsMore() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, MINUTE);
        Deadline first = patience.deadline();

        patience.noteProgress(1 << 20, HOUR);
        assertThat(patience.deadline()).isEqualTo(first);

        patience.noteProgress(1 << 30, HOUR);
        assertThat(patience.deadline().remaining()).isGreaterThan(HOUR);
    }

    @Test
    void aFileThatIsBarelyLongerEarnsBarelyMoreHoweverManyStepsItTakes() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, MINUTE);
        Deadline first = patience.deadline();

        for (int step = 0; step < 100_000; step++) {
            patience.noteProgress((2 << 20) + 1, HOUR);
        }

        assertThat(Duration.ofNanos(patience.deadline().nanoTime() - first.nanoTime()))
                .isLessThan(Duration.ofNanos(10_000));
    }

    @Test
    @ExpectedToFail(issue = "Uploads that share a thin link can starve one another", with = "a part that still moves")
    void aPartThatMovesSlowlyIsNotGivenUp() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, MINUTE);
        Deadline first = patience.deadline();

        Deadline.after(Duration.ofMillis(1100)).await(() -> false);
        patience.noteProgress(8 << 20, Duration.ZERO);

        assertThat(patience.deadline().nanoTime() - first.nanoTime())
                .as("the time that is given back to a part that still moves")
                .isPositive();
    }

    @Test
    void aSlowClientCannotSaveUpPatience() {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, MINUTE);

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
