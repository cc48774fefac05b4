package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Budget;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.EarlyRunCounter;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A send that has waited for longer than records are kept may have been sent again, run and been forgotten meanwhile. */
class HeldUpSendsTest {
    private static final Duration KEPT = Duration.ofSeconds(20);
    private static final Duration TICK = Duration.ofMillis(200);

    private final MemoryCluster cluster = new MemoryCluster();
    private final VirtualClock clock = cluster.clock;
    private final HomeClient homes = new HomeClient(
            cluster,
            new RecordRetention(KEPT),
            cluster::shardOf,
            new Budget("entries", 1 << 20),
            clock,
            EarlyRunCounter.Holders.NONE);

    @Test
    @SuppressWarnings("NullAway") // The send gets no further.
    void aNodeThatHasStoodStillRefusesWhatItReadsAndDoesNotPassItOn() {
        var submitter = new Submitter(
                homes, LookUps.breakerOfOneHealthyShard(), null, null, null, null, null, null, null, clock);
        var gateway = new Invocations(null, submitter, entry -> entry);
        runFor(TICK);
        clock.sleep(KEPT);

        assertThat(gateway.invoke(new InvocationRequest("id", "f", "{}", Grants.ALL), Duration.ZERO))
                .hasFieldOrPropertyWithValue("reason", InvocationReply.Reason.UNAVAILABLE);
    }

    @Test
    void itDoesSoUntilItHasHadTheTimeToEmptyItsSockets() {
        runFor(TICK);
        clock.sleep(KEPT);

        runFor(Duration.ofSeconds(9));
        assertThatThrownBy(homes::requireNoLongStandstill).isInstanceOf(HomeUnreachable.class);
        runFor(Duration.ofSeconds(2));
        assertThatCode(homes::requireNoLongStandstill).doesNotThrowAnyException();
    }

    @Test
    void standstillsAddUpUnlessTheNodeHasCaughtUpBetweenThem() {
        runFor(TICK);
        for (int i = 0; i < 5; i++) {
            clock.sleep(KEPT.dividedBy(2));
            runFor(Duration.ofSeconds(11));
        }
        clock.sleep(KEPT.dividedBy(2));
        runFor(TICK);
        assertThatCode(homes::requireNoLongStandstill).doesNotThrowAnyException();

        clock.sleep(KEPT.dividedBy(2));
        assertThatThrownBy(homes::requireNoLongStandstill).isInstanceOf(HomeUnreachable.class);
    }

    @Test
    void aPeerTakesACallOnlyWhileItsSenderHasJustPassedItOn() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var forwards = new AwaitedForwards(transport, clock);
            try (var _ = forwards.begin("answered")) {
                assertThat(forwards.isFresh(LoneTransport.SELF, "answered")).isTrue();
            }
            assertThat(forwards.isFresh(LoneTransport.SELF, "answered")).isFalse();

            try (var _ = forwards.begin("held up")) {
                clock.sleep(AwaitedForwards.TIME_ON_THE_WAY);
                assertThat(forwards.isFresh(LoneTransport.SELF, "held up")).isFalse();
            }
        }
    }

    private void runFor(Duration time) {
        for (long ticks = time.dividedBy(TICK); ticks > 0; ticks--) {
            homes.standstills().tick();
            clock.sleep(TICK);
        }
    }
}
