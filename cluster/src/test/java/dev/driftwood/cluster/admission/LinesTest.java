package dev.driftwood.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of one core, in simulated milliseconds. */
class LinesTest {
    private static final Flow HEAVY = Flow.invocations("heavy", 1);
    private static final Flow LIGHT = Flow.invocations("light", 1);

    /** At this lag, 100 invocations pass in a second. */
    private static final Duration BUSY = Duration.ofMillis(30);

    private final Lines lines = new Lines(1, 0);
    private long millis;

    /** Each request that is let in waits for a thread this many times, so the lag is that share of the backlog. */
    private static final int HOPS = 15;

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 2000})
    void tenTimesAnyCapacityKeepsTheNodeBusyAndItsBacklogShort(int perSecond) {
        double backlog = 0;
        double longest = 0;
        double done = 0;
        double arriving = 0;
        double lagMillis = 0;
        List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
        while (millis < 30_000) {
            lagMillis += (1000 * backlog / perSecond / HOPS - lagMillis) / 150;
            tick(Duration.ofNanos((long) (lagMillis * 1e6)));
            for (arriving += perSecond / 100.0; arriving >= 1; arriving--) {
                waiting.add(lines.join(HEAVY));
            }
            backlog += passed(waiting);
            waiting.removeIf(CompletableFuture::isDone);
            double served = Math.min(backlog, perSecond / 1000.0);
            backlog -= served;
            if (millis > 10_000) {
                done += served;
                longest = Math.max(longest, backlog / perSecond);
            }
        }
        assertThat(done / 20).isGreaterThan(0.99 * perSecond);
        assertThat(longest).as("seconds of backlog").isLessThan(perSecond < 100 ? 2 : 0.5);
    }

    @Test
    void aBurstWaitsAndNoneOfItIsRefused() {
        tick(BUSY);
        var burst = join(HEAVY, 100);
        run(BUSY, 1200);
        assertThat(passed(burst)).isEqualTo(100);
    }

    @Test
    void aPauseRefusesNothing() {
        List<CompletableFuture<Boolean>> all = new ArrayList<>();
        for (int i = 0; i < 250; i++) {
            run(Duration.ofMillis(i > 50 && i < 150 ? 200 : 5), 4);
            all.add(lines.join(HEAVY));
        }
        assertThat(passed(all)).isEqualTo(250);
    }

    @Test
    void underOverloadTheHeavyFlowIsRefusedAtOnceAndTheLightOneNotAtAll() {
        List<CompletableFuture<Boolean>> light = new ArrayList<>();
        int refusedAtOnce = 0;
        while (millis < 10_000) {
            tick(BUSY);
            refusedAtOnce += lines.join(HEAVY).getNow(true) ? 0 : 1;
            if (millis % 50 == 0 && millis < 9_900) {
                light.add(lines.join(LIGHT));
            }
        }
        assertThat(passed(light)).isEqualTo(light.size());
        assertThat(refusedAtOnce).isBetween(9_000, 9_300);
    }

    @Test
    void aPatientFlowIsRefusedOnlyOnceItHasWaited() {
        tick(BUSY);
        var reads = join(Flow.OBJECT_READS, 2000);
        run(BUSY, Lines.PATIENCE.toMillis() - 1);
        assertThat(reads).allMatch(verdict -> verdict.getNow(true));
        tick(BUSY);
        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(passed(reads)).isBetween(500L, 600L);
    }

    @Test
    void recoveryGoesAheadOfNewWorkButKeepsThePace() {
        tick(BUSY);
        var fresh = join(HEAVY, 100);
        long before = passed(fresh);
        int retries = 0;
        while (millis < 1000) {
            while (lines.tryJump(Flow.RESENDS)) {
                retries++;
            }
            tick(BUSY);
        }
        assertThat(retries).isBetween(100, 120);
        assertThat(passed(fresh)).isEqualTo(before);
    }

    private List<CompletableFuture<Boolean>> join(Flow flow, int count) {
        return Stream.generate(() -> lines.join(flow)).limit(count).toList();
    }

    private void run(Duration lag, long forMillis) {
        for (int i = 0; i < forMillis; i++) {
            tick(lag);
        }
    }

    private void tick(Duration lag) {
        lines.advance(lag, Duration.ofMillis(++millis).toNanos());
    }

    private static long passed(List<CompletableFuture<Boolean>> verdicts) {
        return verdicts.stream().filter(verdict -> verdict.getNow(false)).count();
    }
}
