package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** This node's connections to one other, opened as they are needed. Thread-safe. */
final class Peer {
    static final int IDLE_SWEEPS = 3;

    /** So few continuations between two sweeps hold nothing up, and are not worth a connection and its handshake. */
    static final int RARE_CONTINUATIONS = 32;

    /** Where to dial, and who must answer there, if it matters. */
    record Route(Address address, @Nullable NodeId node) {
        @Override
        public String toString() {
            return node == null ? address.toString() : node.name() + " at " + address;
        }
    }

    /** @param untilLate the same result, unless the peer turns late first */
    private record Dial(
            CompletableFuture<ClientConnection> result,
            CompletableFuture<ClientConnection> untilLate,
            Deadline notAgainBefore) {
        CompletableFuture<ClientConnection> resultFor(Rpc<?, ?> rpc) {
            return rpc.endsWhenLate() && !result.isDone() ? untilLate : result;
        }

        Optional<ClientConnection> open() {
            return result.isDone() && !result.isCompletedExceptionally()
                    ? Optional.of(result.resultNow()).filter(ClientConnection::isOpen)
                    : Optional.empty();
        }

        boolean isSpent() {
            return result.isDone() && open().isEmpty() && notAgainBefore.hasPassed();
        }
    }

    private final Route route;
    private final Sockets sockets;
    private final Map<TrafficClass, Dial> dials = new EnumMap<>(TrafficClass.class);
    private int idleSweeps;
    private int continuationsSinceSweep;
    private volatile @Nullable NodeId lastAnswerer;
    private volatile boolean hasFailed;

    Peer(Route route, Sockets sockets) {
        this.route = route;
        this.sockets = sockets;
    }

    ClientConnection connection(TrafficClass lane, Rpc<?, ?> rpc, Deadline deadline) throws CallFailed.NotSent {
        try {
            return awaitHandshake(dial(lane).resultFor(rpc), rpc, deadline);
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

    /** Any word from the peer settles what it owes. Only one that owes can turn late, so a call that ends then renews the debt. */
    private ClientConnection awaitHandshake(
            CompletableFuture<ClientConnection> result, Rpc<?, ?> rpc, Deadline deadline)
            throws ExecutionException, InterruptedException, TimeoutException {
        while (rpc.endsWhenLate() && deadline.remaining().compareTo(PeerTable.TICK) > 0) {
            try {
                return result.get(PeerTable.TICK.toNanos(), NANOSECONDS);
            } catch (TimeoutException _) {
                expectHandshake();
            }
        }
        return result.get(deadline.remainingNanos(), NANOSECONDS);
    }

    private void expectHandshake() {
        if (route.node() != null) {
            sockets.table().dialling(route.node());
        }
    }

    /** Counts a continuation, and says on which lane's connection it should travel. */
    synchronized TrafficClass carrierOfContinuation() {
        return ++continuationsSinceSweep <= RARE_CONTINUATIONS
                        && openConnection(TrafficClass.CONTINUATION).isEmpty()
                ? TrafficClass.CONTROL
                : TrafficClass.CONTINUATION;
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

    /** Whether its last dial or connection has failed. If so, it is dialled again. */
    synchronized boolean hasFailed() {
        if (hasFailed && touch().dial(TrafficClass.CONTROL).open().isPresent()) {
            hasFailed = false;
        }
        return hasFailed;
    }

    void noteFailure() {
        hasFailed = true;
        if (route.node() != null) {
            sockets.table().connectionFailed(route.node());
        }
    }

    void answeredAs(NodeId node) {
        lastAnswerer = node;
        hasFailed = false;
        sockets.table().heard(node);
    }

    /** It travels on the lane of small messages, so it waits behind no object's bytes. */
    synchronized void sendHeartbeat() {
        var _ = touch().dial(TrafficClass.CONTROL).result().thenAccept(ClientConnection::ping);
    }

    void noteLate() {
        for (Dial dial : currentDials()) {
            dial.untilLate().completeExceptionally(new TimeoutException("it has fallen silent"));
            dial.open().ifPresent(ClientConnection::noteLate);
        }
    }

    private synchronized List<Dial> currentDials() {
        return List.copyOf(dials.values());
    }

    Optional<NodeId> lastAnswerer() {
        return Optional.ofNullable(lastAnswerer);
    }

    /** Marks the peer as in use, so that it is not forgotten under the caller. */
    synchronized Peer touch() {
        idleSweeps = 0;
        return this;
    }

    /** Says whether the peer can be forgotten: it has gone unused for a few sweeps, and has no connection. */
    synchronized boolean sweep() {
        continuationsSinceSweep = 0;
        return ++idleSweeps > IDLE_SWEEPS && openConnections() == 0;
    }

    synchronized long openConnections() {
        return dials.values().stream().filter(dial -> dial.open().isPresent()).count();
    }

    private synchronized Dial dial(TrafficClass lane) {
        Dial dial = dials.get(lane);
        if (dial == null || dial.isSpent()) {
            expectHandshake();
            CompletableFuture<ClientConnection> result = sockets.dial(route, lane, this);
            dial = new Dial(result, result.copy(), Deadline.after(Transport.REDIAL_PAUSE));
            dials.put(lane, dial);
        }
        return dial;
    }

    private CallFailed.NotSent unreachable(@Nullable String why) {
        return new CallFailed.NotSent("cannot reach " + route + ": " + why);
    }
}
