package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Head;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** This node's connections to one other, opened as they are needed, and whether it seems to be there. Thread-safe. */
final class Peer {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    /** A swamped peer is avoided, so it may have no chance to say that it is well again. */
    private static final Duration SWAMPED_MEMORY = Duration.ofSeconds(2);

    /** A starved peer is called still less, and is slow to answer. So is one with a slow disk. */
    private static final Duration STARVED_MEMORY = Duration.ofSeconds(8);

    static final int IDLE_SWEEPS = 3;

    /** Where to dial, and who must answer there, if it matters. */
    record Route(Address address, @Nullable NodeId node) {
        @Override
        public String toString() {
            return node == null ? address.toString() : node.name() + " at " + address;
        }
    }

    private record Dial(CompletableFuture<ClientConnection> result, Deadline notAgainBefore) {
        Optional<ClientConnection> open() {
            return result.isDone() && !result.isCompletedExceptionally()
                    ? Optional.of(result.resultNow()).filter(ClientConnection::isOpen)
                    : Optional.empty();
        }

        boolean isSpent() {
            return result.isDone() && open().isEmpty() && notAgainBefore.hasPassed();
        }
    }

    private record HeardDisk(DiskLoad load, long atNanos) {}

    private final Route route;
    private final Sockets sockets;
    private final Map<TrafficClass, Dial> dials = new EnumMap<>(TrafficClass.class);
    private final Map<TrafficClass, Integer> idleSweeps = new EnumMap<>(TrafficClass.class);
    private Deadline nextProbe = Deadline.after(Duration.ZERO);
    private volatile boolean suspect;
    private volatile @Nullable NodeId lastAnswerer;
    private volatile @Nullable Deadline swampedUntil;
    private volatile @Nullable Deadline starvedUntil;
    private volatile @Nullable Deadline slowDiskUntil;
    private volatile int slowSyncMillis;
    private volatile @Nullable PeerCpuBacklog backlog;
    private volatile HeardDisk disk = new HeardDisk(DiskLoad.IDLE, System.nanoTime());

    Peer(Route route, Sockets sockets) {
        this.route = route;
        this.sockets = sockets;
    }

    ClientConnection connection(TrafficClass lane, Deadline deadline) throws CallFailed.NotSent {
        try {
            return dial(lane).result().get(deadline.remainingNanos(), NANOSECONDS);
        } catch (ExecutionException e) {
            throw unreachable(
                    e.getCause() == null ? e.getMessage() : e.getCause().getMessage());
        } catch (TimeoutException _) {
            throw unreachable("no connection in time");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw unreachable("interrupted");
        }
    }

    synchronized Optional<ClientConnection> openConnection(TrafficClass lane) {
        return Optional.ofNullable(dials.get(lane)).flatMap(Dial::open);
    }

    boolean refusesConnections(TrafficClass lane, Deadline deadline) throws InterruptedException {
        try {
            dial(lane).result().get(deadline.remainingNanos(), NANOSECONDS);
            return false;
        } catch (ExecutionException e) {
            return e.getCause() instanceof ConnectException && !(e.getCause() instanceof ConnectTimeoutException);
        } catch (TimeoutException _) {
            return false;
        }
    }

    /** Asking about a suspect also probes it, so a node that callers avoid is trusted again soon after it returns. */
    boolean isSuspect() {
        if (suspect) {
            probe();
        }
        return suspect;
    }

    void suspect() {
        suspect = true;
    }

    void heard() {
        if (suspect) {
            suspect = false;
        }
    }

    void answeredAs(NodeId node) {
        lastAnswerer = node;
        heard();
    }

    Optional<NodeId> lastAnswerer() {
        return Optional.ofNullable(lastAnswerer);
    }

    void said(Head reply, long atNanos) {
        swampedUntil = reply.getFlapping()
                ? Deadline.after(LinkFlapDetector.HOLD_DOWN)
                : reply.getSwamped() ? Deadline.after(SWAMPED_MEMORY) : null;
        starvedUntil = reply.getStarved() ? Deadline.after(STARVED_MEMORY) : null;
        slowSyncMillis = reply.getSlowSyncMillis();
        if (reply.getSlowSyncMillis() > 0) {
            slowDiskUntil = Deadline.after(STARVED_MEMORY);
        }
        backlog = reply.hasBacklogMicros()
                ? new PeerCpuBacklog(Duration.of(reply.getBacklogMicros(), ChronoUnit.MICROS), atNanos)
                : null;
        Duration diskBacklog = Duration.of(reply.getDiskBacklogMicros(), ChronoUnit.MICROS);
        disk = new HeardDisk(new DiskLoad(diskBacklog, reply.getDiskNanosPerByte()), atNanos);
    }

    boolean hasRepliedSince(Peer other) {
        return disk.atNanos() - other.disk.atNanos() > 0;
    }

    DiskLoad diskLoad() {
        HeardDisk heard = disk;
        return heard.load().after(System.nanoTime() - heard.atNanos());
    }

    Optional<PeerCpuBacklog> backlog() {
        return Optional.ofNullable(backlog);
    }

    boolean isSwamped() {
        return isInFuture(swampedUntil) || isStarved();
    }

    Duration slowSyncTime() {
        return hasSlowDisk() ? Duration.ofMillis(slowSyncMillis) : Duration.ZERO;
    }

    boolean hasSlowDisk() {
        return isInFuture(slowDiskUntil);
    }

    boolean isStarved() {
        return isInFuture(starvedUntil);
    }

    private static boolean isInFuture(@Nullable Deadline moment) {
        return moment != null && !moment.hasPassed();
    }

    /** Marks the lane as in use, so that its connection is not closed under the caller. */
    synchronized Peer touch(TrafficClass lane) {
        idleSweeps.put(lane, 0);
        return this;
    }

    /**
     * Closes each lane's connection that has gone unused for a few sweeps, and says whether that leaves none. In a large
     * cluster most pairs of nodes talk all the time, but seldom move bytes.
     */
    synchronized boolean sweep() {
        for (TrafficClass lane : List.copyOf(idleSweeps.keySet())) {
            Optional<ClientConnection> open = openConnection(lane);
            if (idleSweeps.merge(lane, 1, Integer::sum) > IDLE_SWEEPS
                    && open.filter(ClientConnection::isBusy).isEmpty()) {
                open.ifPresent(ClientConnection::hangUp);
                dials.remove(lane);
                idleSweeps.remove(lane);
            }
        }
        return idleSweeps.isEmpty();
    }

    synchronized long openConnections() {
        return dials.values().stream().filter(dial -> dial.open().isPresent()).count();
    }

    private synchronized void probe() {
        if (nextProbe.hasPassed()) {
            nextProbe = Deadline.after(PROBE_INTERVAL);
            touch(TrafficClass.CONTROL).dial(TrafficClass.CONTROL).open().ifPresent(ClientConnection::probe);
        }
    }

    private synchronized Dial dial(TrafficClass lane) {
        Dial dial = dials.get(lane);
        if (dial == null || dial.isSpent()) {
            dial = new Dial(sockets.dial(route, this), Deadline.after(Transport.REDIAL_PAUSE));
            dials.put(lane, dial);
        }
        return dial;
    }

    private CallFailed.NotSent unreachable(@Nullable String why) {
        return new CallFailed.NotSent("cannot reach " + route + ": " + why);
    }
}
