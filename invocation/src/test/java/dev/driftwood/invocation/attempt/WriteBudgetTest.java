package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBudgetTest {
    private static final Duration TICK = Duration.ofMillis(1);

    private long now;
    private final WriteBudget budget = new WriteBudget(() -> now);

    private record Writer(long id, long beganAt, int writesLeft, long readyAt) {}

    private record Flood(int finished, Duration longest) {}

    @ParameterizedTest
    @CsvSource({"200, 20", "200, 130", "40, 20", "10, 20", "100, 1000", "1000, 1000"})
    void inAFloodWhateverBeginsEndsInTimeAndTheClusterIsKeptBusy(int writes, int writesPerSecond) {
        Flood flood = floodForAMinute(writes, Duration.ofMillis(5), writesPerSecond);

        assertThat(flood.longest()).isLessThan(Duration.ofSeconds(14));
        assertThat(flood.finished() * writes).isGreaterThan(45 * writesPerSecond);
    }

    @Test
    void slowCommitsThatDoNotHinderEachOtherAreMadeSideBySide() {
        assertThat(floodForAMinute(50, Duration.ofMillis(100), 1000).finished()).isGreaterThan(500);
    }

    @Test
    void aShortCallDoesNotWaitForALongOne() {
        var _ = budget.take(5000);

        assertThat(budget.fits(WriteBudget.SEVERAL)).isTrue();
        assertThat(budget.fits(WriteBudget.SEVERAL + 1)).isFalse();
    }

    @Test
    void aCallThatIsLargerThanTheBudgetBeginsBesideShortOnes() {
        IntStream.range(0, 10).forEach(_ -> budget.take(2));

        assertThat(budget.fits(5000)).isTrue();
    }

    @Test
    void aCallThatIsStuckHoldsNobodyUpUntilItWritesAgain() {
        long stuck = budget.take(200);
        now += Duration.ofSeconds(2).toNanos();
        assertThat(budget.fits(200)).isTrue();

        budget.noteWrite(stuck);
        assertThat(budget.fits(200)).isFalse();
    }

    @Test
    void aCallThatOutrunsItsCountIsTakenToWriteOften() {
        long id = budget.take(1);
        assertThat(budget.fits(200)).isTrue();

        IntStream.rangeClosed(0, WriteBudget.FEW).forEach(_ -> budget.noteWrite(id));
        assertThat(budget.fits(200)).isFalse();
    }

    /** Seven nodes share cores that make 50 writes a second in all, and each is sent a call of 200 writes. */
    @Test
    @ExpectedToFail(
            issue = "Calls that write often can still be left half done on a very slow cluster",
            with = "their time")
    void nodesThatShareTheirCoresBeginNoMoreThanTheyCanEndTogether() {
        long begun = IntStream.range(0, 7)
                .filter(_ -> new WriteBudget(() -> now).tryTake(200).isPresent())
                .count();

        assertThat(Duration.ofSeconds(begun * 200 / 50)).as("their time").isLessThan(Duration.ofSeconds(22));
    }

    /** A call always waits to begin. Those that have begun take turns at a cluster that makes so many writes in all. */
    private Flood floodForAMinute(int writes, Duration leastLatency, int writesPerSecond) {
        Queue<Writer> writers = new ArrayDeque<>();
        int finished = 0;
        long longest = 0;
        for (int tick = 1; tick <= 60_000; tick++) {
            now += TICK.toNanos();
            budget.tryTake(writes).ifPresent(id -> writers.add(new Writer(id, now, writes, now)));
            boolean hasTurn = tick * writesPerSecond / 1000 > (tick - 1) * writesPerSecond / 1000;
            if (hasTurn && now >= writers.element().readyAt()) {
                Writer writer = writers.remove();
                budget.noteWrite(writer.id());
                longest = Math.max(longest, now - writer.beganAt());
                if (writer.writesLeft() > 1) {
                    writers.add(new Writer(
                            writer.id(), writer.beganAt(), writer.writesLeft() - 1, now + leastLatency.toNanos()));
                } else {
                    budget.release(writer.id());
                    finished++;
                }
            }
        }
        return new Flood(finished, Duration.ofNanos(longest));
    }
}
