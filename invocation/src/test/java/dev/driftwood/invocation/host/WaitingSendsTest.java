package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WaitingSendsTest {
    private final HomeClient homes = new MemoryHome().homes();
    private final WaitingSends sends = new WaitingSends(new Budget("endings", 1 << 20), MonotonicClock.SYSTEM);

    @Test
    void anAttemptGetsItsNumberAfterItsClientWasAnsweredButThatOfAResendDoesNot() throws HomeUnreachable {
        assertThat(claimAfterTheReply(1).hasNumber()).isTrue();
        assertThat(claimAfterTheReply(2).hasNumber()).isFalse();
    }

    private Acceptance claimAfterTheReply(long seed) throws HomeUnreachable {
        Request request = Request.newBuilder().setId("id").setSeed(seed).build();
        var send = new PendingSubmission(homes, request, () -> Duration.ZERO);
        try (var _ = sends.expect(send)) {
            var _ = send.acceptFirst();
        }
        return sends.claim(Claim.newBuilder().setId("id").setSeed(seed).build());
    }
}
