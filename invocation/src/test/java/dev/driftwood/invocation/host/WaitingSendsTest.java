package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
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
