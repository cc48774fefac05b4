package dev.driftwood.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    /** A campaign's seed names its clients only if this order holds. */
    @Test
    void oneSeedDrawsTimesAndRequestsInTurn() {
        var byHand = new SplittableRandom(7);
        var expected = new ArrayList<List<Long>>();
        for (double second = 0; expected.size() < 100; ) {
            second += byHand.nextExponential() / (second < 1 ? 10 : 50);
            expected.add(List.of((long) (second * 1e9), byHand.nextLong()));
        }

        var random = new SplittableRandom(7);
        var drawn = Arrivals.poisson(second -> second < 1 ? 10 : 50, random)
                .limit(100)
                .map(after -> List.of(after.toNanos(), random.nextLong()));

        assertThat(drawn.toList()).isEqualTo(expected);

        var again = new SplittableRandom(7);
        var times = Arrivals.poisson(second -> second < 1 ? 10 : 50, again).iterator();
        for (List<Long> arrival : expected) {
            assertThat(List.of(times.next().toNanos(), again.nextLong())).isEqualTo(arrival);
        }
    }

    @Test
    void aRequestWithoutRoomIsNotSent() {
        var room = new Semaphore(1);
        var reply = new CompletableFuture<Void>();
        var sent = new AtomicInteger();
        try (var generator = new LoadGenerator()) {
            boolean first = generator.tryBegin(room, reply::join);
            boolean second = generator.tryBegin(room, sent::incrementAndGet);
            reply.complete(null);

            assertThat(List.of(first, second)).containsExactly(true, false);
        }
        assertThat(sent).hasValue(0);
        assertThat(room.availablePermits()).isOne();
    }

    @Test
    void pacedLoadEndsAtItsFirstFailure() {
        var sent = new AtomicInteger();

        assertThatThrownBy(() -> LoadGenerator.paced(Duration.ofNanos(1), Duration.ofHours(1), 1, _ -> {
                    if (sent.incrementAndGet() == 3) {
                        throw new IllegalStateException("a wrong answer");
                    }
                }))
                .hasMessage("a wrong answer");
        assertThat(sent).hasValue(3);
    }
}
