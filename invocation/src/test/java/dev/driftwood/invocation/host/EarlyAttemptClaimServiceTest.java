package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EarlyAttemptClaimServiceTest {
    private final HomeClient homes = new MemoryHome().homes();

    @Test
    void anAttemptGetsItsNumberAfterItsClientWasAnsweredButThatOfAResendDoesNot() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var claims = new EarlyAttemptClaimService(transport, homes);

            assertThat(claimAfterTheReply(claims, 1).hasNumber()).isTrue();
            assertThat(claimAfterTheReply(claims, 2).hasNumber()).isFalse();
        }
    }

    @Test
    void aRefusedSendsRunStaysCountedUntilItsAttemptProvesToBeAlive() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var claims = new EarlyAttemptClaimService(transport, homes);
            PendingSubmission silent = send(1);
            try (var _ = claims.expect(silent)) {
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

    private PendingSubmission send(long seed) {
        Request request = Request.newBuilder()
                .setId("id")
                .setSeed(seed)
                .setGateway(LoneTransport.SELF.toString())
                .build();
        return new PendingSubmission(homes, request, () -> Duration.ZERO);
    }

    private Acceptance claimAfterTheReply(EarlyAttemptClaimService claims, long seed) throws HomeUnreachable {
        PendingSubmission send = send(seed);
        try (var _ = claims.expect(send)) {
            var _ = send.acceptFirst();
        }
        return claims.claim(send.request(), FirstStep.getDefaultInstance()).orElseThrow();
    }
}
