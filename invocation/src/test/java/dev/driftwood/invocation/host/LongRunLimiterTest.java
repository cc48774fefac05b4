package dev.driftwood.invocation.host;

import static dev.driftwood.invocation.host.LongRunLimiter.LEAST_PLACES;
import static dev.driftwood.invocation.host.LongRunLimiter.MANY_EFFECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.AttemptsAtKeys;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongRunLimiterTest {
    private static final Duration BUSY = Duration.ofMillis(20);

    private final LongRunLimiter limiter = new LongRunLimiter(2);

    @Test
    void aBusyNodeAcceptsAFewOfABurstAndOneMoreForEachThatEnds() {
        List<Attempt> burst = callsWith(MANY_EFFECTS);

        assertThat(acceptedAfterAReviewOf(burst, BUSY)).isEqualTo(burst.subList(0, LEAST_PLACES));
        assertThat(acceptedAfterAReviewOf(burst, Duration.ZERO)).isEmpty();
        assertThat(acceptedAfterAReviewOf(burst.subList(1, burst.size()), BUSY))
                .containsExactly(burst.get(LEAST_PLACES));
    }

    @Test
    void callsWithFewEffectsOrOnIdleCoresAreNotHeldBack() {
        assertThat(acceptedAfterAReviewOf(callsWith(MANY_EFFECTS - 1), BUSY)).hasSize(100);
        assertThat(acceptedAfterAReviewOf(callsWith(MANY_EFFECTS), Duration.ZERO))
                .hasSize(100);
    }

    @Test
    void onlyAFewOfABurstThatIsShortOfMemoryAreAccepted(@TempDir Path folder) throws IOException {
        var budget = new Budget("functions", 100 << 20);
        List<Attempt> burst = callsWith(1);
        try (var pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {})) {
            burst.forEach(call -> call.useMemoryLease(pool.newLease(0, call::heapBytes)));
            assertThat(burst.getFirst().lodger().orElseThrow().tryReserve(60 << 20))
                    .isTrue();
            limiter.review(burst, Duration.ZERO);
            assertThat(burst).noneMatch(limiter::holdsBack);

            GuestMemoryLease rival = burst.getLast().lodger().orElseThrow();
            // So its wait ends at once.
            rival.cancel();
            assertThat(rival.newTask(() -> 0).tryReserve(60 << 20)).isFalse();

            assertThat(acceptedAfterAReviewOf(burst, Duration.ZERO))
                    .isEqualTo(burst.subList(0, LongRunLimiter.LEAST_PLACES_IN_A_SHORTAGE));
        }
    }

    @Test
    void aRareCallThatLacksMemoryHoldsBackNoneOfItsFunctionsSmallOnes(@TempDir Path folder) throws IOException {
        List<Attempt> calls = callsWith(1);
        try (var pool =
                new GuestMemoryPool(new Budget("functions", 100 << 20), new SpillFolder(folder, 0), () -> () -> {})) {
            for (Attempt call : calls) {
                call.useMemoryLease(pool.newLease(0, call::heapBytes));
                assertThat(call.lodger().orElseThrow().tryReserve(512 << 10)).isTrue();
            }
            GuestMemoryLease huge = calls.getLast().lodger().orElseThrow();
            huge.cancel();
            assertThat(huge.newTask(() -> 0).tryReserve(60 << 20)).isFalse();

            assertThat(acceptedAfterAReviewOf(calls, Duration.ZERO)).hasSize(100);
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A burst that runs short of memory only after it is accepted can time out",
            with = "accepted while growing")
    void aBurstThatIsStillFillingTheMemoryIsNotAcceptedWhole(@TempDir Path folder) throws IOException {
        var budget = new Budget("functions", 100 << 20);
        List<Attempt> burst = callsWith(1);
        try (var pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {})) {
            burst.forEach(call -> call.useMemoryLease(pool.newLease(0, call::heapBytes)));
            for (int round = 0; round < 3; round++) {
                limiter.review(burst, BUSY);
                burst.forEach(call -> assertThat(call.lodger().orElseThrow().tryReserve(256 << 10))
                        .isTrue());
            }

            assertThat(acceptedAfterAReviewOf(burst, BUSY).size())
                    .as("accepted while growing")
                    .isLessThan(burst.size());
        }
    }

    private List<Attempt> acceptedAfterAReviewOf(List<Attempt> calls, Duration lag) {
        limiter.review(calls, lag);
        List<Attempt> accepted = calls.stream()
                .filter(call -> !call.isAccepted() && !limiter.holdsBack(call))
                .toList();
        accepted.forEach(call -> call.acceptedAs(new InvocationNumber(new KeyHash(0), 1, 1)));
        return accepted;
    }

    private static List<Attempt> callsWith(int effects) {
        List<Attempt> calls = Stream.generate(AttemptsAtKeys::fresh).limit(100).toList();
        for (int i = 0; i < effects; i++) {
            var lookUp = new Step.Yielded(new Effect.Stat("box/" + i), new Reserving(RunSupervisor.UNBOUNDED, 0));
            calls.forEach(call -> call.journey().reached(lookUp));
        }
        return calls;
    }
}
