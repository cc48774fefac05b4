package dev.driftwood.invocation;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.FullGateways.Flow;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Passes each call that this node would refuse to a peer that is refusing no such calls. So a node that is cold, slow or sent more than
 * its share runs as many calls as it ends in time, and no client pays for that. In a flood every node is refusing, and next to nothing
 * is passed on. Thread-safe.
 *
 * <p>Why this is safe: a refused send never runs, so the peer's is the only one, as if the client had gone there itself. A peer never
 * passes a call further. If it falls silent, the next peer is sent the call as a resend, which its home recognises by the id. From then
 * on the client is never told of a refusal.
 */
public final class CallForwarder {
    /** A later send has used up too much of the time within which a call must be accepted. */
    private static final Duration LATEST_SEND = Duration.ofSeconds(1);

    /** Looking for a peer costs more than a refusal, so once none was found, a flood's next calls are spared that. */
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(10);

    private static final int MOST_PEERS_ASKED = 2;
    private static final InvocationReply FULL = new InvocationReply.Refused(Reason.OVERLOADED, Invocations.FULL);

    /** This node's own way in. */
    interface Local {
        InvocationReply invoke(InvocationRequest request, Duration wait);

        /** See {@link Invocations#screenFor}. */
        Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground);
    }

    interface Peers {
        /** The neighbours that answer, and report no trouble. It never blocks. */
        List<NodeId> well();

        /** Has the peer {@linkplain CallForwarder#take take} the call. */
        InvocationReply send(NodeId peer, InvocationRequest request, Duration wait) throws CallFailed;
    }

    private final Local local;
    private final Peers peers;
    private final Function<String, Optional<String>> hotObjectOf;
    private final MonotonicClock clock;
    private final FullGateways full;
    private volatile long takenAt;

    /** @param hotObjectOf finds the hot object, if any, in a call's arguments */
    CallForwarder(Local local, Peers peers, Function<String, Optional<String>> hotObjectOf, MonotonicClock clock) {
        this(
                local,
                peers,
                hotObjectOf,
                clock,
                bound -> ThreadLocalRandom.current().nextInt(bound));
    }

    CallForwarder(
            Local local,
            Peers peers,
            Function<String, Optional<String>> hotObjectOf,
            MonotonicClock clock,
            IntUnaryOperator drawBelow) {
        this.local = local;
        this.peers = peers;
        this.hotObjectOf = hotObjectOf;
        this.clock = clock;
        full = new FullGateways(clock, drawBelow);
        takenAt = clock.nanos();
    }

    /** Like {@link Invocations#invoke}, for a call that computes no rendition. */
    public InvocationReply invoke(InvocationRequest request, Duration wait) {
        long arrivedAt = clock.nanos();
        InvocationReply own = local.invoke(request, wait);
        return isOverloaded(own) ? passOn(request, wait, arrivedAt, own) : own;
    }

    private InvocationReply passOn(InvocationRequest request, Duration wait, long arrivedAt, InvocationReply refusal) {
        Flow flow = flowOf(request);
        full.noteRefusedHere(flow);
        var candidates = new ArrayList<>(peers.well());
        Optional<InvocationReply> doubt = Optional.empty();
        for (int asked = 0; asked < MOST_PEERS_ASKED; asked++) {
            Duration spent = Duration.ofNanos(clock.nanos() - arrivedAt);
            NodeId peer = spent.compareTo(LATEST_SEND) < 0
                    ? full.choose(candidates, flow).orElse(null)
                    : null;
            if (peer == null) {
                break;
            }
            candidates.remove(peer);
            Duration left = wait.compareTo(spent) > 0 ? wait.minus(spent) : Duration.ZERO;
            try {
                InvocationReply reply = peers.send(peer, doubt.isEmpty() ? request : request.asResend(), left);
                if (reply instanceof InvocationReply.Accepted) {
                    full.noteTakenBy(peer, flow);
                    if (!flow.isBackground()) {
                        takenAt = clock.nanos();
                    }
                    return reply;
                } else if (!isOverloaded(reply)) {
                    return doubt.orElse(reply);
                }
            } catch (CallFailed e) {
                if (e.mayHaveRun()) {
                    doubt = Optional.of(new InvocationReply.Unknown(String.valueOf(e.getMessage())));
                }
            }
            full.noteRefusedBy(peer, flow);
        }
        return doubt.orElse(refusal);
    }

    /** Runs a call that a peer has passed on, unless it would take the place of one from this node's own clients. */
    InvocationReply take(InvocationRequest request, Duration wait) {
        return full.isRefusingHere(flowOf(request)) ? FULL : local.invoke(request, wait);
    }

    /** Like {@link Invocations#screenFor}, but it passes the calls that a peer may take. */
    public Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
        Predicate<String> refuses = local.screenFor(function, callersGrants, isBackground);
        var looksAgainAt = new AtomicLong(clock.nanos());
        return arguments -> {
            if (clock.nanos() - looksAgainAt.get() < 0) {
                return refuses.test(arguments);
            }
            var flow = new Flow(function, isBackground, hotObjectOf.apply(arguments));
            boolean isRefused = !full.isWorthAsking(peers.well(), flow) && refuses.test(arguments);
            if (isRefused) {
                full.noteRefusedHere(flow);
                // That peers refuse a hot object says nothing of the function's other calls.
                if (flow.hotObject().isEmpty()) {
                    looksAgainAt.set(clock.nanos() + LOOK_INTERVAL.toNanos());
                }
            }
            return isRefused;
        };
    }

    /** Whether peers have taken calls from this node within that time. Background work is passed on even by a node that keeps up. */
    public boolean hasNeededPeersWithin(Duration time) {
        return clock.nanos() - takenAt < time.toNanos();
    }

    private Flow flowOf(InvocationRequest request) {
        return new Flow(request.function(), request.handling().isBackground(), hotObjectOf.apply(request.arguments()));
    }

    private static boolean isOverloaded(InvocationReply reply) {
        return reply instanceof InvocationReply.Refused refused && refused.reason() == Reason.OVERLOADED;
    }
}
