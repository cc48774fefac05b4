package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.admission.Turnstile;
import dev.driftwood.invocation.placement.Demand;
import dev.driftwood.invocation.placement.Forecast;
import dev.driftwood.invocation.placement.Habits;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final Forecast THUMBNAIL =
            new Forecast(6 << 20, Duration.ofMillis(100).toNanos());

    private long now;
    private int objects;
    private Duration lag = Duration.ZERO;
    private Duration ownQueue = Duration.ZERO;
    private final Demand demand = new Demand(() -> now);
    private final Turnstile turnstile = new Turnstile(2, () -> lag, System::nanoTime, new SimpleMeterRegistry());
    private final Admission admission = new Admission(
            new TwoCores(), turnstile, demand, new Habits(), () -> true, () -> now, new SimpleMeterRegistry());

    @Test
    void aBurstIsAdmittedThoughItsQueueIsLong() {
        quoted("photos/" + objects++, 1000);
        assertThat(admits("photos/any")).isTrue();
    }

    @Test
    void oneWildQuoteDoesNotShutAFunctionOutForLong() {
        quoted("photos/" + objects++, 65_000);
        assertThat(admits("photos/any")).isFalse();

        now += Duration.ofSeconds(6).toNanos();
        assertThat(admits("photos/any")).isTrue();
    }

    @Test
    void aBurstCannotAllSlipInBeforeItsQueueIsSeen() {
        quoted("photos/" + objects++, 0);
        long admitted = IntStream.range(0, 1000).filter(_ -> admit("{}")).count();
        assertThat(admitted).isBetween(10L, 100L);
    }

    @Test
    void aStandingQueueIsHeldShortUntilTheOverloadEnds() {
        overload();
        quoted("photos/" + objects++, 400);
        assertThat(admits("photos/any")).isFalse();
        quoted("photos/" + objects++, 100);
        assertThat(admits("photos/any")).isTrue();

        now += Duration.ofSeconds(2).toNanos();
        quoted("photos/" + objects++, 1000);
        assertThat(admits("photos/any")).isTrue();
    }

    @Test
    void aQuoteDoesNotFadeWhileThisNodesOwnQueueStillStands() {
        overload();
        ownQueue = Duration.ofMillis(900);
        for (int i = 0; i < 10; i++) {
            now += Duration.ofMillis(500).toNanos();
            assertThat(admits("photos/any")).isFalse();
        }
        ownQueue = Duration.ofMillis(100);
        assertThat(admits("photos/any")).isTrue();
    }

    @Test
    void aFunctionThatWritesOftenIsRefusedAtALagThatOthersBear() {
        lag = Duration.ofMillis(15);
        assertThat(admits("photos/any")).isTrue();

        admission.learnFrom(Entry.newBuilder()
                .setRequest(request("{}"))
                .addAllWrites(Collections.nCopies(100, AppliedWrite.getDefaultInstance()))
                .build());
        assertThat(admits("photos/any")).isFalse();
        lag = Duration.ofMillis(5);
        assertThat(admits("photos/any")).isTrue();
    }

    @Test
    void aHotObjectIsShedBeforeOtherWorkOfTheSameFunction() {
        overload();
        for (int i = 0; i < 200; i++) {
            quoted("photos/viral", 400);
        }
        quoted("photos/" + objects++, 400);

        assertThat(admits("photos/viral")).isFalse();
        assertThat(admits("photos/any")).isTrue();
    }

    private boolean admit(String arguments) {
        return admission.admit(request(arguments), false);
    }

    private static Request request(String arguments) {
        return Request.newBuilder()
                .setId("id")
                .setCode(Code.newBuilder().setHash("thumbnail"))
                .setArguments(arguments)
                .build();
    }

    private void overload() {
        for (int i = 0; i < 15; i++) {
            now += Duration.ofMillis(100).toNanos();
            quoted("photos/" + objects++, 1000);
            var _ = admits("photos/any");
        }
    }

    private void quoted(String key, int queueMillis) {
        demand.placed(
                "thumbnail", key, THUMBNAIL, Duration.ofMillis(queueMillis).toNanos());
    }

    private boolean admits(String key) {
        return admit("{\"source\": \"" + key + "\"}");
    }

    private final class TwoCores implements Admission.Cores {
        @Override
        public Duration waitFor(boolean isShort) {
            return isShort ? Duration.ZERO : ownQueue;
        }

        @Override
        public int count() {
            return 2;
        }
    }
}
