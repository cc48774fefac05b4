package dev.driftwood.replication.witness;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Holds back a member that has just started or been paused, until it has asked whether a revival has banned it meanwhile. Thread-safe.
 *
 * <p>Its witnesses' quorum cannot tell it that, since banned members may be a quorum for each other. So it waits for all whom
 * it asks, but only briefly: a majority has to serve while the others are down.
 */
public final class RevivalBanCheck implements AutoCloseable {
    /** The only call that a banned member may make. */
    public static final Rpc<Empty, BoolValue> IS_BANNED =
            Rpc.of("revival.is-banned", TrafficClass.CONSENSUS, Empty.parser(), BoolValue.parser());

    /** A revival waits at least this long for a member that is merely silent. */
    public static final Duration LONGEST_UNNOTICED_PAUSE = WitnessProtocol.LEASE;

    private static final Duration INTERVAL = LONGEST_UNNOTICED_PAUSE.dividedBy(4);
    private static final Duration TIMEOUT = LONGEST_UNNOTICED_PAUSE.dividedBy(2);

    /** Any one member may be the only one that knows. But every node of a large cluster cannot dial every other as they start. */
    private static final int MAX_ASKED = 16;

    private final MonotonicClock clock;
    private final Consumer<Deadline> inquiry;
    private final PeriodicTask task = new PeriodicTask("ban-check", INTERVAL, this::run);
    private volatile Deadline passedUntil;

    /** @param inquiry retires the member if it is banned */
    RevivalBanCheck(MonotonicClock clock, Consumer<Deadline> inquiry) {
        this.clock = clock;
        this.inquiry = inquiry;
        passedUntil = Deadline.after(clock, Duration.ZERO);
    }

    static RevivalBanCheck of(Identity identity, Transport transport, MapCache maps, MonotonicClock clock) {
        return new RevivalBanCheck(clock, deadline -> {
            ClusterMap map = maps.current();
            List<Address> asked = Stream.concat(map.neighboursOf(identity.id()).stream(), map.members().stream())
                    .filter(member -> !member.id().equals(identity.id()))
                    .map(Member::address)
                    .distinct()
                    .limit(MAX_ASKED)
                    .toList();
            if (ParallelPeerQuery.<Address, Boolean>of(asked, peer -> ask(transport, peer, deadline))
                    .await(answers -> answers.containsValue(true), deadline)
                    .containsValue(true)) {
                identity.retire("a revival has given it up for good");
            }
        });
    }

    private static boolean ask(Transport transport, Address peer, Deadline deadline) throws CallFailed {
        try {
            return transport
                    .call(peer, IS_BANNED, Empty.getDefaultInstance(), deadline)
                    .getValue();
        } catch (CallFailed _) {
            // The peer may have closed the connection during the pause.
            var _ = deadline.pause(Transport.REDIAL_PAUSE);
            return transport
                    .call(peer, IS_BANNED, Empty.getDefaultInstance(), deadline)
                    .getValue();
        }
    }

    void start() {
        task.start();
    }

    boolean hasPassed() {
        return !passedUntil.hasPassed();
    }

    void run() {
        Deadline next = Deadline.after(clock, LONGEST_UNNOTICED_PAUSE);
        if (!hasPassed()) {
            inquiry.accept(Deadline.after(clock, TIMEOUT));
            task.wake();
        }
        passedUntil = next;
    }

    @Override
    public void close() {
        task.close();
    }
}
