package dev.driftwood.invocation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which gateways have lately refused which calls: this one its clients', and its peers those that it passed on. A peer that has refused
 * is sent only an occasional probe, until it takes one. Thread-safe, and never blocks.
 */
final class FullGateways {
    static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    /** A gateway in even a mild flood refuses more often than this. */
    static final Duration OWN_REFUSAL_LIFE = Duration.ofMillis(250);

    /** Time enough to probe each neighbour again. */
    private static final Duration PEERS_REFUSAL_LIFE = Duration.ofSeconds(2);

    private static final int MOST_REFUSALS = 10_000;

    /** Calls that admission treats alike. A refusal for a hot object says nothing of other calls, but the reverse holds. */
    record Flow(String function, boolean isBackground, Optional<String> hotObject) {
        Flow ordinary() {
            return new Flow(function, isBackground, Optional.empty());
        }
    }

    /** @param peer null for this node */
    private record Refusal(@Nullable NodeId peer, Flow flow) {}

    private final MonotonicClock clock;
    private final IntUnaryOperator drawBelow;
    private final Cache<Refusal, Long> lastsUntil = Caffeine.newBuilder()
            .maximumSize(MOST_REFUSALS)
            .executor(Runnable::run)
            .build();
    private final AtomicLong nextProbeAt;
    private final AtomicLong nextUnscreenedAt;

    FullGateways(MonotonicClock clock, IntUnaryOperator drawBelow) {
        this.drawBelow = drawBelow;
        this.clock = clock;
        nextProbeAt = new AtomicLong(clock.nanos());
        nextUnscreenedAt = new AtomicLong(clock.nanos());
    }

    /** Any of the peers that has not refused the flow, or if a probe is due, the one that refused it longest ago. */
    Optional<NodeId> choose(List<NodeId> peers, Flow flow) {
        List<NodeId> open = peers.stream().filter(peer -> !isFull(peer, flow)).toList();
        if (open.size() < peers.size() && takeTurn(nextProbeAt)) {
            return peers.stream()
                    .filter(peer -> !open.contains(peer))
                    .min(Comparator.comparingLong(peer -> nanosFull(peer, flow)));
        }
        return open.isEmpty() ? Optional.empty() : Optional.of(open.get(drawBelow.applyAsInt(open.size())));
    }

    /** Whether {@link #choose} is likely to find a peer. When all are full, it says so of just enough calls to serve as probes. */
    boolean isWorthAsking(List<NodeId> peers, Flow flow) {
        return peers.stream().anyMatch(peer -> !isFull(peer, flow)) || takeTurn(nextUnscreenedAt);
    }

    boolean isRefusingHere(Flow flow) {
        return isFull(null, flow);
    }

    void noteRefusedHere(Flow flow) {
        lastsUntil.put(new Refusal(null, flow), clock.nanos() + OWN_REFUSAL_LIFE.toNanos());
    }

    void noteRefusedBy(NodeId peer, Flow flow) {
        lastsUntil.put(new Refusal(peer, flow), clock.nanos() + PEERS_REFUSAL_LIFE.toNanos());
    }

    void noteTakenBy(NodeId peer, Flow flow) {
        lastsUntil.invalidate(new Refusal(peer, flow));
        lastsUntil.invalidate(new Refusal(peer, flow.ordinary()));
    }

    private boolean isFull(@Nullable NodeId peer, Flow flow) {
        return nanosFull(peer, flow) > 0;
    }

    /** For how much longer it counts as full. */
    private long nanosFull(@Nullable NodeId peer, Flow flow) {
        long ordinary = nanosLeft(new Refusal(peer, flow.ordinary()));
        return flow.hotObject().isEmpty() ? ordinary : Math.max(ordinary, nanosLeft(new Refusal(peer, flow)));
    }

    private long nanosLeft(Refusal refusal) {
        Long end = lastsUntil.getIfPresent(refusal);
        return end == null ? 0 : end - clock.nanos();
    }

    private boolean takeTurn(AtomicLong nextAt) {
        long now = clock.nanos();
        long due = nextAt.get();
        return now - due >= 0 && nextAt.compareAndSet(due, now + PROBE_INTERVAL.toNanos());
    }
}
