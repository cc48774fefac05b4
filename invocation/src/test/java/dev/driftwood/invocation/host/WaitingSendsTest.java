package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.home.EarlyRunCounter;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.NoteAnswer;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitingSendsTest {
    private final MemoryHome home = new MemoryHome();
    private final HomeClient homes = home.homes();
    private final WaitingSends sends =
            new WaitingSends(homes, new Budget("endings", 1 << 20), MonotonicClock.SYSTEM, Runnable::run);

    @Test
    void anAttemptGetsItsNumberAfterItsClientWasAnsweredButThatOfAResendDoesNot() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var claims = new EarlyAttemptClaimService(transport, sends);

            assertThat(claimAfterTheReply(claims, 1).hasNumber()).isTrue();
            assertThat(claimAfterTheReply(claims, 2).hasNumber()).isFalse();
        }
    }

    @Test
    void aSendIsToldOnceThatItsAttemptsNodeHasFallenSilentAndGetsOneHedgeInAll() {
        var silent = new NodeId("s1", 1);
        var told = new ArrayList<Long>();
        try (var lost = sends.expect(send(1));
                var elsewhere = sends.expect(send(2));
                var here = sends.expect(send(3))) {
            lost.ifAttemptIsLost(_ -> told.add(1L));
            elsewhere.ifAttemptIsLost(_ -> told.add(2L));
            here.ifAttemptIsLost(_ -> told.add(3L));
            sends.noteShipped(request(1).build(), silent);
            sends.noteShipped(request(2).build(), new NodeId("s2", 2));

            sends.findLostAttempts((node, _) -> node.equals(silent));
            sends.findLostAttempts((node, _) -> node.equals(silent));

            assertThat(told).containsExactly(1L);
            assertThat(lost.takeHedge(() -> false)).isFalse();
            assertThat(lost.takeHedge(() -> true)).isTrue();
            assertThat(lost.takeHedge(() -> true)).isFalse();
        }
    }

    @Test
    void aHedgeThatMeetsABusyDiskDoesNotGetItsCallRefusedUnlessTheOtherAttemptGivesWayToo() {
        FirstStep givesWay =
                FirstStep.newBuilder().setBlocked(CommitCoordinator.HELD_BACK).build();
        PendingSubmission saved = send(1);
        saved.noteRival();
        assertThat(saved.claim(givesWay).hasNumber()).isFalse();
        assertThat(saved.claim(FirstStep.getDefaultInstance()).hasNumber()).isTrue();

        PendingSubmission refused = send(2);
        refused.noteRival();
        var _ = refused.claim(givesWay);
        var _ = refused.claim(givesWay);
        assertThat(refused.obstacle()).contains(CommitCoordinator.HELD_BACK);
    }

    @Test
    void aRefusedSendsRunStaysCountedUntilItsAttemptProvesToBeAlive() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var claims = new EarlyAttemptClaimService(transport, sends);
            PendingSubmission silent = send(1);
            try (var _ = sends.expect(silent)) {
                assertThat(silent.countEarlyRun()).isTrue();
                silent.withdraw(CommitCoordinator.HELD_BACK);
            }
            assertThat(send(2).countEarlyRun()).isFalse();

            var _ = claims.claim(silent.request(), FirstStep.getDefaultInstance());
            assertThat(send(3).countEarlyRun()).isTrue();
        }
    }

    @Test
    void anIdThatItsAttemptHadRefusedRunsEarlyAgainUntilItIsAccepted() throws HomeUnreachable {
        PendingSubmission refused = send(1);
        assertThat(refused.countEarlyRun()).isTrue();
        var _ = refused.claim(
                FirstStep.newBuilder().setBlocked(CommitCoordinator.HELD_BACK).build());

        PendingSubmission accepted = send(2);
        assertThat(accepted.countEarlyRun()).isTrue();
        assertThat(accepted.acceptFirst()).isPresent();

        assertThat(send(3).countEarlyRun()).isFalse();
    }

    @Test
    void aCountThatWasSavedTooLateForItsRunIsTakenBack() throws Exception {
        var late = new PendingSubmission(home.homesThatNeverReply(), request(1).build(), () -> Duration.ZERO);

        refuse(late, () -> assertThatThrownBy(late::countEarlyRun).isInstanceOf(HomeUnreachable.class));

        assertThat(send(2).countEarlyRun()).isTrue();
    }

    @Test
    void soIsThatOfAnAttemptThatClaimsTooLate() throws Exception {
        var age = new AtomicReference<>(Duration.ZERO);
        var late = new PendingSubmission(homes, request(1).build(), age::get);
        assertThat(late.countEarlyRun()).isTrue();
        age.set(Duration.ofSeconds(6));

        refuse(late, () -> late.claim(FirstStep.getDefaultInstance()));

        assertThat(send(2).countEarlyRun()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andThatOfADeliveryThatIsDeniedButOnlyIfItsAttemptIsAlive(boolean isAlive) throws Exception {
        Request delivery =
                request(1).setOrigin(Origin.newBuilder().setObject("box/gone")).build();
        var denied = new PendingSubmission(homes, delivery, () -> Duration.ZERO);
        assertThat(denied.countEarlyRun()).isTrue();
        if (!isAlive) {
            assertThat(denied.acceptFirst()).isEmpty();
        }

        refuse(denied, isAlive ? () -> denied.claim(FirstStep.getDefaultInstance()) : () -> {});

        assertThat(send(2).countEarlyRun()).isEqualTo(isAlive);
    }

    @Test
    void aRefusalTakesANoteBackFromMemoryAndFromTheLog() throws HomeUnreachable {
        HomeClient keeping = withNewKeepers();
        for (int seed = 1; seed <= 3; seed++) {
            var refused = new PendingSubmission(keeping, request(seed).build(), () -> Duration.ZERO);
            assertThat(refused.countEarlyRun()).isTrue();
            assertThat(refused.termsOfItsAttempt(true).getIsNotedInMemory()).isTrue();
            if (seed == 2) {
                assertThat(refused.prepareHedge()).isTrue();
            }
            var _ = refused.claim(FirstStep.newBuilder()
                    .setBlocked(CommitCoordinator.HELD_BACK)
                    .build());
        }
    }

    @Test
    void aRunWithAHedgeStaysCountedThoughEveryHolderRestarts() throws HomeUnreachable {
        var hedged = new PendingSubmission(withNewKeepers(), request(1).build(), () -> Duration.ZERO);
        assertThat(hedged.countEarlyRun()).isTrue();
        assertThat(hedged.prepareHedge()).isTrue();

        assertThat(new PendingSubmission(withNewKeepers(), request(2).build(), () -> Duration.ZERO).countEarlyRun())
                .isFalse();
    }

    /** Three holders that remember nothing, and are sure of it. They never log a note. */
    private HomeClient withNewKeepers() {
        List<EarlyRunCounter.Holder> holders =
                Stream.generate(this::newHolder).limit(3).toList();
        return new HomeClient(
                home,
                RecordRetention.DEFAULT,
                _ -> new ShardId(1),
                new Budget("entries", 1 << 20),
                MonotonicClock.SYSTEM,
                _ -> holders);
    }

    private EarlyRunCounter.Holder newHolder() {
        var keeper = new EarlyRunKeeper(homes, _ -> Optional.of(home), _ -> {});
        keeper.hold(List.of(home.group()), MonotonicClock.SYSTEM.nanos() - EarlyRunKeeper.SURE_AFTER.toNanos());
        return new EarlyRunCounter.Holder() {
            @Override
            public CompletableFuture<NoteAnswer.Kind> keep(EarlyRun run) {
                return CompletableFuture.completedFuture(keeper.keep(run));
            }

            @Override
            public void drop(EarlyRun run) {
                keeper.drop(run);
            }
        };
    }

    private void refuse(PendingSubmission send, Runnable how) throws Exception {
        try (var _ = sends.expect(send)) {
            how.run();
        }
        assertThat(homes.find("id")).isEmpty();
    }

    private PendingSubmission send(long seed) {
        return new PendingSubmission(homes, request(seed).build(), () -> Duration.ZERO);
    }

    private static Request.Builder request(long seed) {
        return Request.newBuilder().setId("id").setSeed(seed).setGateway(LoneTransport.SELF.toString());
    }

    private Acceptance claimAfterTheReply(EarlyAttemptClaimService claims, long seed) throws HomeUnreachable {
        PendingSubmission send = send(seed);
        try (var _ = sends.expect(send)) {
            var _ = send.acceptFirst();
        }
        return claims.claim(send.request(), FirstStep.getDefaultInstance()).orElseThrow();
    }
}
