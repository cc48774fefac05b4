package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.invocation.commit.WaitingGateways;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * Takes an early attempt's claim to the {@link PendingSubmission} that started it. An attempt that is given no number stops, so the
 * number outlasts the reply to a client that does not wait.
 */
public final class EarlyAttemptClaimService implements WaitingGateways {
    private static final Rpc<Claim, Acceptance> CLAIM =
            Rpc.of("invocation.claim", TrafficClass.CONTINUATION, Claim.parser(), Acceptance.parser());

    /** The gateway may itself have to sit out an election. After this it is waited for only while it is heard. */
    private static final Duration PATIENCE = Duration.ofSeconds(7);

    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

    private static final int ACCEPTANCES_REMEMBERED = 4096;

    private static final int MAX_REFUSED_UNHEARD = 4096;

    private final Transport transport;
    private final HomeClient homes;
    private final Executor background;
    private final Map<SendId, PendingSubmission> sends = new ConcurrentHashMap<>();

    /** Their runs stay counted until their attempts prove to be alive. */
    private final Cache<SendId, Boolean> refusedUnheard = Caffeine.newBuilder()
            .maximumSize(MAX_REFUSED_UNHEARD)
            .expireAfterWrite(InvocationDeadline.PROMISED_ANSWER)
            .executor(Runnable::run)
            .build();

    private final Map<SendId, Acceptance> answered = Caffeine.newBuilder()
            .maximumSize(ACCEPTANCES_REMEMBERED)
            .expireAfterWrite(PATIENCE)
            .executor(Runnable::run)
            .<SendId, Acceptance>build()
            .asMap();

    public EarlyAttemptClaimService(Transport transport, HomeClient homes) {
        this(transport, homes, Thread::startVirtualThread);
    }

    /** @param background runs what no client waits for */
    EarlyAttemptClaimService(Transport transport, HomeClient homes, Executor background) {
        this.transport = transport;
        this.homes = homes;
        this.background = background;
        transport.serve(CLAIM, (claim, _) -> {
            var key = new SendId(claim.getId(), claim.getSeed());
            PendingSubmission send = sends.get(key);
            if (refusedUnheard.asMap().remove(key) != null) {
                endEarlyRun(claim.getId(), claim.getSeed());
            }
            return send == null
                    ? answered.getOrDefault(key, Acceptance.getDefaultInstance())
                    : send.claim(claim.getFirst());
        });
    }

    private void endEarlyRun(String id, long seed) {
        try {
            var _ = homes.endEarlyRun(id, seed);
        } catch (HomeUnreachable _) {
            // At worst, the id's next send is accepted before it runs.
        }
    }

    public interface Registration extends AutoCloseable {
        @Override
        void close();
    }

    public Registration expect(PendingSubmission send) {
        var key = SendId.of(send.request());
        sends.put(key, send);
        return () -> {
            if (send.mayBeRunning() && !send.isAwaitingHome()) {
                answered.put(key, send.claim(FirstStep.getDefaultInstance()));
            } else if (send.leavesItsRunCounted() && send.isRunAccountedFor()) {
                background.execute(
                        () -> endEarlyRun(send.request().getId(), send.request().getSeed()));
            } else if (send.leavesItsRunCounted()) {
                refusedUnheard.put(key, true);
            }
            sends.remove(key);
        };
    }

    @Override
    public Optional<Acceptance> claim(Request request, FirstStep first) {
        Claim claim = Claim.newBuilder()
                .setId(request.getId())
                .setSeed(request.getSeed())
                .setFirst(first)
                .build();
        NodeId gateway = NodeId.parse(request.getGateway());
        var answer = transport.callAsync(gateway, CLAIM, claim, Deadline.after(PendingSubmission.TIME_TO_ACCEPT));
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
