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
 * a balancer would only overload the others. The warm-up is the last step, and so never holds up the node's replicas.
 */
final class HealthCheck implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final RatisGroups groups;
    private final Membership membership;
    private final InvocationService functions;
    private final Thread warming = Thread.ofVirtual().name("warm-up").unstarted(this::warmUpOnceRunning);
    private volatile boolean isWarm;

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
            functions.warmUp();
            isWarm = true;
        } catch (InterruptedException _) {
            // The node is closing.
        }
    }

    @Override
    public void close() {
        warming.interrupt();
    }
}
