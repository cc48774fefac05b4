package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.LoneTransport;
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
    private final MemoryHome home = new MemoryHome();
    private final HomeClient homes = home.homes();

    @Test
    void anAttemptGetsItsNumberAfterItsClientWasAnsweredButThatOfAResendDoesNot() throws Exception {
        try (Transport transport = LoneTransport.open()) {
            var claims = new EarlyAttemptClaimService(transport);

            assertThat(claimAfterTheReply(claims, 1).hasNumber()).isTrue();
            assertThat(claimAfterTheReply(claims, 2).hasNumber()).isFalse();
        }
    }

    private PendingSubmission send(long seed) {
        return new PendingSubmission(homes, request(seed).build(), () -> Duration.ZERO);
    }

    private static Request.Builder request(long seed) {
        return Request.newBuilder().setId("id").setSeed(seed).setGateway(LoneTransport.SELF.toString());
    }

    private Acceptance claimAfterTheReply(EarlyAttemptClaimService claims, long seed) throws HomeUnreachable {
        PendingSubmission send = send(seed);
        try (var _ = claims.expect(send)) {
            var _ = send.acceptFirst();
        }
        return claims.claim(send.request(), FirstStep.getDefaultInstance()).orElseThrow();
    }
}
