package dev.driftwood.node;

import dev.driftwood.cluster.membership.Membership;
import dev.driftwood.gateway.api.Readiness;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.RatisGroups;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.MapCache;
import java.time.Duration;

/**
 * Says whether this node can serve clients, and if not, why. A node that sheds load is still ready, since taking it out of
 * a balancer would only overload the others.
 *
 * <p>It also leads a node back after a start. At first the node only follows, and passes its clients' calls on. Once it has applied
 * its logs, and run again most of the calls that it had accepted before, it is ready, and runs as many of those calls as it can end in time. Once that is all of them, and it answers about as
 * fast as its peers, it stops saying that it is returning. Only then is it sent their work, and handed its leads.
 */
final class HealthCheck implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);

    /** Long enough for a balancer to have sent it clients. */
    private static final Duration TRIAL = Duration.ofSeconds(2);

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final RatisGroups groups;
    private final Membership membership;
    private final InvocationService functions;
    private final Thread warming = Thread.ofVirtual().name("warm-up").unstarted(this::warmUpOnceRunning);
    private volatile boolean isWarm;
    private volatile boolean isReturning = true;

    HealthCheck(
            Transport transport,
            MapCache maps,
            PeerSuspicion liveness,
            RatisGroups groups,
            Membership membership,
            InvocationService functions) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.groups = groups;
        this.membership = membership;
        this.functions = functions;
        transport.returningWhile(() -> isReturning);
        // A node that cannot become ready may still be of use as a gateway.
        functions.refuseWhile(() -> !isWarm && (groups.isCatchingUp() || readiness() == Readiness.WARMING_UP));
    }

    void start() {
        warming.start();
    }

    Readiness readiness() {
        if (transport.lag().isStarved()) {
            return Readiness.STARVED;
        } else if (maps.current().member(transport.self()).isEmpty()) {
            return Readiness.JOINING;
        } else if (groups.isWaitingForWitnesses()) {
            return Readiness.WAITING_FOR_WITNESSES;
        } else if (groups.isStoppedByDamage()) {
            return Readiness.DAMAGED;
        } else if (!membership.isReady()) {
            return Readiness.STARTING;
        } else if (liveness.isIsolated()) {
            return Readiness.ISOLATED;
        } else if (!groups.isReady()) {
            return Readiness.LEASE_EXPIRED;
        }
        return isWarm ? Readiness.READY : Readiness.WARMING_UP;
    }

    private void warmUpOnceRunning() {
        try {
            while (readiness() != Readiness.WARMING_UP) {
                Thread.sleep(POLL);
            }
            boolean expectsCalls = functions.preload();
            while (groups.isCatchingUp() || functions.hasBacklog()) {
                Thread.sleep(POLL);
            }
            functions.open(expectsCalls);
            isWarm = true;
            if (expectsCalls) {
                awaitKeepingUp();
            }
            isReturning = false;
        } catch (InterruptedException _) {
            // The node is closing.
        }
    }

    private void awaitKeepingUp() throws InterruptedException {
        Thread.sleep(TRIAL);
        while (transport.lag().keptUpFor().compareTo(TRIAL) < 0
                || functions.forwarder().hasNeededPeersWithin(TRIAL)) {
            Thread.sleep(POLL);
        }
    }

    @Override
    public void close() {
        warming.interrupt();
    }
}
