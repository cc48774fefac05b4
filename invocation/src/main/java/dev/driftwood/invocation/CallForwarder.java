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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Passes each call that this node would refuse to a peer that is refusing no such calls. So a node that is cold, slow or sent more than
 * its share runs as many calls as it ends in time, and no client pays for that. In a flood every node is refusing, and next to nothing
 * is passed on. A node that is far slower than its peers asks them first, and runs only what they have no room for. Thread-safe.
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

        /** Whether this node has just stood still for so long that a send may be a stale copy, which only it can tell. */
        boolean hasStoodStill();

        /** See {@link Invocations#screenFor}. */
        Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground);
    }

    interface Peers {
        /** The neighbours that answer, and report no trouble. It never blocks. */
        List<NodeId> well();

        /** Whether this node is so much slower than they are that each step of a call would wait here. It never blocks. */
        boolean areQuicker();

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
        var search = new Search(request, wait);
        if (peers.areQuicker() && !local.hasStoodStill()) {
            return search.askPeers().or(search::askHere).orElseGet(search::giveUp);
        }
        return search.askHere()
                .or(() -> search.askPeers().map(reply -> noteHelp(request, reply)))
                .orElseGet(search::giveUp);
    }

    private InvocationReply noteHelp(InvocationRequest request, InvocationReply reply) {
        if (reply instanceof InvocationReply.Accepted && !request.handling().isBackground()) {
            takenAt = clock.nanos();
        }
        return reply;
    }

    /** One call's search for a node with room. Each step returns the client's reply, or nothing if the search should go on. */
    private final class Search {
        private final long arrivedAt = clock.nanos();
        private final InvocationRequest request;
        private final Duration wait;
        private boolean hasAskedPeers;
        private InvocationReply refusal = FULL;
        private Optional<InvocationReply> doubt = Optional.empty();

        Search(InvocationRequest request, Duration wait) {
            this.request = request;
            this.wait = wait;
        }

        Optional<InvocationReply> askHere() {
            if (hasAskedPeers && isTooOld()) {
                return Optional.empty();
            }
            InvocationReply reply = local.invoke(send(), hasAskedPeers ? waitLeft() : wait);
            if (!isOverloaded(reply)) {
                return Optional.of(forTheClient(reply));
            }
            refusal = reply;
            full.noteRefusedHere(flowOf(request));
            return Optional.empty();
        }

        Optional<InvocationReply> askPeers() {
            hasAskedPeers = true;
            Flow flow = flowOf(request);
            var candidates = new ArrayList<>(peers.well());
            for (int asked = 0; asked < MOST_PEERS_ASKED && !isTooOld(); asked++) {
                NodeId peer = full.choose(candidates, flow).orElse(null);
                if (peer == null) {
                    break;
                }
                candidates.remove(peer);
                InvocationReply reply = ask(peer);
                if (reply instanceof InvocationReply.Accepted) {
                    full.noteTakenBy(peer, flow);
                }
                if (!isOverloaded(reply)) {
                    return Optional.of(forTheClient(reply));
                }
                full.noteRefusedBy(peer, flow);
            }
            return Optional.empty();
        }

        InvocationReply giveUp() {
            return forTheClient(refusal);
        }

        private InvocationReply ask(NodeId peer) {
            try {
                return peers.send(peer, send(), waitLeft());
            } catch (CallFailed e) {
                if (e.mayHaveRun()) {
                    doubt = Optional.of(new InvocationReply.Unknown(String.valueOf(e.getMessage())));
                }
                return FULL;
            }
        }

        private InvocationReply forTheClient(InvocationReply reply) {
            return reply instanceof InvocationReply.Accepted ? reply : doubt.orElse(reply);
        }

        private InvocationRequest send() {
            return doubt.isEmpty() ? request : request.asResend();
        }

        private boolean isTooOld() {
            return clock.nanos() - arrivedAt >= LATEST_SEND.toNanos();
        }

        private Duration waitLeft() {
            return Duration.ofNanos(Math.max(0, wait.toNanos() - (clock.nanos() - arrivedAt)));
        }
    }

    /**
     * Runs a call that a peer has passed on, unless it would take the place of one from this node's own clients.
     *
     * @param isFresh asks that peer, which a refusal is spared
     */
    InvocationReply take(InvocationRequest request, Duration wait, BooleanSupplier isFresh) {
        return full.isRefusingHere(flowOf(request)) || !isFresh.getAsBoolean() ? FULL : local.invoke(request, wait);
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
