package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.invocation.commit.WaitingGateways;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;

/** Takes the claim of an attempt that started early to its gateway. */
public final class EarlyAttemptClaimService implements WaitingGateways {
    private static final Rpc<Claim, Acceptance> CLAIM =
            Rpc.of("invocation.claim", TrafficClass.CONTINUATION, Claim.parser(), Acceptance.parser());

    /** The gateway may itself have to sit out an election. After this it is waited for only while it is heard. */
    private static final Duration PATIENCE = Duration.ofSeconds(7);

    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

    private final Transport transport;

    public EarlyAttemptClaimService(Transport transport, WaitingSends sends) {
        this.transport = transport;
        transport.serve(CLAIM, (claim, _) -> sends.claim(claim));
    }

    @Override
    public Optional<Acceptance> claim(Request request, FirstStep first) {
        Claim claim = Claim.newBuilder()
                .setId(request.getId())
                .setSeed(request.getSeed())
                .setFirst(first)
                .build();
        NodeId gateway = NodeId.parse(request.getGateway());
        var answer = transport.callAsync(gateway, CLAIM, claim, Deadline.after(AcceptanceTimes.TIME_TO_ACCEPT));
        try {
            Duration wait = PATIENCE;
            while (!TimeoutScheduler.await(answer, Deadline.after(wait)) && !transport.isUnresponsive(gateway)) {
                wait = LOOK_INTERVAL;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return answer.state() == Future.State.SUCCESS ? Optional.of(answer.resultNow()) : Optional.empty();
    }
}
