package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.RankReading;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Exchanges readings of the {@link RankClock} with one random peer at a time. The latest reaches N nodes in about log N intervals. */
public final class RankClockGossip {
    private static final Rpc<RankReading, RankReading> EXCHANGE =
            Rpc.of("rank.exchange", TrafficClass.CONTROL, RankReading.parser(), RankReading.parser());

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final RankClock ranks;
    private final Transport transport;
    private final Supplier<List<NodeId>> peers;
    private final MonotonicClock clock;
    private Deadline next;

    public RankClockGossip(RankClock ranks, Transport transport, Supplier<List<NodeId>> peers, MonotonicClock clock) {
        this.ranks = ranks;
        this.transport = transport;
        this.peers = peers;
        this.clock = clock;
        next = Deadline.after(clock, Duration.ZERO);
        transport.serve(EXCHANGE, (theirs, _) -> {
            ranks.advanceTo(theirs.getMillis());
            return reading();
        });
    }

    /** Call this a few times a second, from one thread. It never waits. */
    public void tick() {
        List<NodeId> candidates = next.hasPassed() ? peers.get() : List.of();
        if (!candidates.isEmpty()) {
            next = Deadline.after(clock, INTERVAL);
            NodeId peer = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
            Thread.startVirtualThread(() -> exchangeWith(peer));
        }
    }

    private void exchangeWith(NodeId peer) {
        try {
            ranks.advanceTo(transport
                    .call(peer, EXCHANGE, reading(), Deadline.after(clock, INTERVAL))
                    .getMillis());
        } catch (CallFailed _) {
            // The next exchange is with another member.
        }
    }

    private RankReading reading() {
        return RankReading.newBuilder().setMillis(ranks.millis()).build();
    }
}
