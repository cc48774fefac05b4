package dev.driftwood.net.transport;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.transport.Peer.Route;
import dev.driftwood.net.transport.wire.Condition;
import dev.driftwood.net.transport.wire.ReplicaReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Calls between nodes. Thread-safe. Most block, and are meant for virtual threads.
 *
 * <ul>
 *   <li>A call runs at most once, and its failure says whether it may have run. Nothing here retries.
 *   <li>A call to a {@link NodeId} is answered by that very member or by nobody: ids are checked in the handshake.
 *   <li>Calls are not ordered, even between the same two nodes.
 *   <li>A slow, paused or cut-off peer holds up only the calls to it, and costs a bounded amount of memory.
 *   <li>Requests are admitted against their lane's budget, and refused as busy beyond it. A reply is as large as its
 *       caller asked for, so the caller budgets for it.
 *   <li>A lane's connection opens on first use and stays, since a large cluster cannot redial under load (journal 4381).
 *       Rare continuations share that of small requests, which spares most pairs of a large cluster one.
 * </ul>
 */
public final class Transport implements AutoCloseable {
    /** After a failed dial, calls fail at once for this long. */
    public static final Duration REDIAL_PAUSE = Duration.ofMillis(100);

    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(20);
    private static final Duration ACQUAINTANCE_LIFETIME = Duration.ofMinutes(10);
    private static final int MAX_ACQUAINTANCES = 4096;

    /**
     * @param advertised where peers reach this node. Port 0, in both addresses, takes any free port
     * @param inboundBytes the budget for requests, which the lanes divide
     */
    public record Settings(
            Address listen, Address advertised, ClusterSecret secret, long inboundBytes, Optional<Tls> tls) {
        /** In plain text. */
        public Settings(Address listen, Address advertised, ClusterSecret secret, long inboundBytes) {
            this(listen, advertised, secret, inboundBytes, Optional.empty());
        }
    }

    /** Where members listen, as far as this node knows. */
    @FunctionalInterface
    public interface Directory {
        Optional<Address> addressOf(NodeId node);
    }

    private final Directory directory;
    private final RpcHandlerRegistry services;
    private final Sockets sockets;
    private final PeerTable table;
    private final Map<Route, Peer> peers = new ConcurrentHashMap<>();

    /** Where a node that dialled this one said that it listens. That stands until the directory has news of it. */
    private record Acquaintance(Address address, Optional<Address> listedThen) {}

    private final Cache<NodeId, Acquaintance> acquaintances = Caffeine.newBuilder()
            .maximumSize(MAX_ACQUAINTANCES)
            .expireAfterWrite(ACQUAINTANCE_LIFETIME)
            .executor(Runnable::run)
            .build();

    private volatile Supplier<Optional<Duration>> ownBacklog = Optional::empty;
    private volatile boolean closed;

    /** Starts listening. Calls are refused until their handlers are in place. */
    public Transport(NodeId self, Settings settings, Directory directory, MeterRegistry metrics) throws IOException {
        this.directory = directory;
        this.services = new RpcHandlerRegistry(settings.inboundBytes(), this::sendHeartbeat, metrics);
        this.table = services.table();
        this.sockets = new Sockets(self, settings, services, table, this::meet, metrics);
        table.onLate(node -> routeTo(node).map(peers::get).ifPresent(Peer::noteLate));
        sockets.every(PeerTable.TICK, table::tick);
        sockets.every(SWEEP_INTERVAL, this::sweep);
        Gauge.builder(
                        "driftwood.transport.connections",
                        () -> peers.values().stream()
                                .mapToLong(Peer::openConnections)
                                .sum())
                .description("Open connections that this node dialled")
                .register(metrics);
    }

    PeerTable table() {
        return table;
    }

    public NodeId self() {
        return sockets.self().node();
    }

    public SchedulingDelayMonitor lag() {
        return services.lag();
    }

    public Address address() {
        return sockets.self().address();
    }

    public <Q extends MessageLite, R extends MessageLite> void serve(Rpc<Q, R> rpc, RpcHandler<Q, R> handler) {
        serveParcels(rpc, (request, caller) -> RpcPayload.of(handler.handle(request.message(), caller)));
    }

    public <Q extends MessageLite, R extends MessageLite> void serveParcels(
            Rpc<Q, R> rpc, RpcHandler<RpcPayload<Q>, RpcPayload<R>> handler) {
        services.add(new RpcService<>(rpc, handler, Optional.empty()));
    }

    public <Q extends MessageLite, R extends MessageLite> void serveAsync(
            Rpc<Q, R> rpc, AsyncRpcHandler<Q, R> handler) {
        services.add(RpcService.async(rpc, handler));
    }

    /**
     * Never blocks. The future fails only with {@link CallFailed}. It usually completes on the event loop, so what follows it
     * must not block.
     */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callAsync(
            NodeId node, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        return routeTo(node)
                .flatMap(route -> tryCallAlong(route, rpc, request, deadline))
                .orElseGet(() -> onItsOwnThread(() -> call(node, rpc, request, deadline)));
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callAsync(
            Address address, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        return tryCallAlong(routeTo(address), rpc, request, deadline)
                .orElseGet(() -> onItsOwnThread(() -> call(address, rpc, request, deadline)));
    }

    /** Sends a request that gets no reply, and so may be lost or refused unnoticed. It waits only for the connection. */
    public <Q extends MessageLite> void tell(NodeId node, Rpc<Q, ?> rpc, Q request, Deadline deadline)
            throws CallFailed {
        if (node.equals(self())) {
            var _ = call(node, rpc, request, deadline);
        } else {
            Route route = requireRouteTo(node);
            TrafficClass lane = carrierOf(rpc, route);
            peerAt(route).connection(lane, rpc, deadline).tell(rpc, request, deadline);
        }
    }

    /**
     * Refuses the calls of the peers that {@code isRefused} picks. It runs on the event loop, and must not block. Such a peer can be
     * called back, even if the directory has dropped it since it dialled.
     */
    public void refuseCallsFrom(Predicate<NodeId> isRefused, Rpc<?, ?>... except) {
        List<Rpc<?, ?>> open = List.of(except);
        services.refuseCallsFrom((caller, rpc) -> {
            if (!isRefused.test(caller.node())) {
                return false;
            }
            meet(caller);
            return !open.contains(rpc);
        });
    }

    /** A call to this node itself runs the handler on the caller's thread, and so relies on it to mind the deadline. */
    public <Q extends MessageLite, R extends MessageLite> R call(
            NodeId node, Rpc<Q, R> rpc, Q request, Deadline deadline) throws CallFailed {
        return callParcel(node, rpc, RpcPayload.of(request), deadline).message();
    }

    public <Q extends MessageLite, R extends MessageLite> RpcPayload<R> callParcel(
            NodeId node, Rpc<Q, R> rpc, RpcPayload<Q> request, Deadline deadline) throws CallFailed {
        return callParcel(node, rpc, request, deadline, deadline);
    }

    /**
     * Gives up on the node once {@code patience} has passed, unless replies from it are queued on the way here. Then it is
     * the link that is slow, and asking elsewhere would only add to what the link must carry.
     */
    public <Q extends MessageLite, R extends MessageLite> RpcPayload<R> callParcel(
            NodeId node, Rpc<Q, R> rpc, RpcPayload<Q> request, Deadline patience, Deadline deadline) throws CallFailed {
        if (node.equals(self())) {
            return services.answerOwn(rpc, request, sockets.self(), deadline);
        }
        return callAlong(requireRouteTo(node), rpc, request, patience, deadline);
    }

    /**
     * Calls whoever listens at the address, so the caller must check who has answered. If nobody has lately, and the member
     * that is listed there has dialled from elsewhere, it calls that member: the directory may need it to learn of the move.
     */
    public <Q extends MessageLite, R extends MessageLite> R call(
            Address address, Rpc<Q, R> rpc, Q request, Deadline deadline) throws CallFailed {
        return callAlong(routeTo(address), rpc, RpcPayload.of(request), deadline, deadline)
                .message();
    }

    /**
     * Where to call a member by address: where it is listed, unless another node has answered there and the member has dialled
     * from elsewhere. The listed address comes first, so a second copy of a member takes no calls from one that answers. Never blocks.
     */
    public Address locate(NodeId member, Address listed) {
        boolean isTaken = Optional.ofNullable(peers.get(new Route(listed, null)))
                .flatMap(Peer::lastAnswerer)
                .filter(answerer -> !answerer.equals(member))
                .isPresent();
        return isTaken && isListedAt(member, listed)
                ? routeTo(member).map(Route::address).orElse(listed)
                : listed;
    }

    /** See {@link PeerTable#of}. */
    public PeerState stateOf(NodeId node) {
        return node.equals(self()) ? PeerState.ofSelf(services.report().build()) : table.of(node);
    }

    /** See {@link PeerTable#watch}. */
    public PeerState watch(NodeId node) {
        return node.equals(self()) ? stateOf(node) : table.watch(node);
    }

    public List<NodeId> peersInTrouble() {
        return table.inTrouble();
    }

    /** See {@link PeerState#isLate}. */
    public boolean isLate(NodeId node) {
        return !node.equals(self()) && table.of(node).isLate();
    }

    /** See {@link PeerTable#onLate}. */
    public void onLate(Consumer<NodeId> listener) {
        table.onLate(listener);
    }

    /** Has every reply and heartbeat carry this report, until the next. */
    public void mention(ReplicaReport report) {
        services.mention(report);
    }

    /** Whether the node's last connection broke, failed to open or went silent, and nothing has come from it since. */
    public boolean isUnresponsive(NodeId node) {
        return table.of(node).isUnresponsive();
    }

    /** While the condition holds, this node says that it is {@link Condition#RETURNING}. The condition must not block. */
    public void returningWhile(BooleanSupplier condition) {
        services.returningWhile(condition);
    }

    public boolean isReturning() {
        return services.isReturning();
    }

    /** Whether this node's own link has lately been down. */
    public boolean isFlapping() {
        return table.wasCutOff();
    }

    public ConfirmationTimes ownConfirmations() {
        return table.slowness().confirmations();
    }

    /** The node's typical {@linkplain ConfirmationTimes time to confirm a write}, by its own last word. Zero if it is not known. */
    public Duration confirmationTime(NodeId node) {
        long micros = node.equals(self())
                ? ownConfirmations().typicalMicros()
                : table.of(node).report().getConfirmationMicros();
        return Duration.ofNanos(1000 * micros);
    }

    /** Whether the node is {@linkplain SlowMachineDetector slow}, by its own last word, so that nobody should wait for it. */
    public boolean isSlow(NodeId node) {
        return node.equals(self())
                ? table.slowness().isSlow()
                : table.of(node).report().getIsSlow();
    }

    /** Whether the node is {@linkplain SchedulingDelayMonitor#isSwamped swamped}, by its own last word. So is one that is returning, and a peer whose link flaps. */
    public boolean isSwamped(NodeId node) {
        return node.equals(self())
                ? lag().isSwamped() || isReturning() || services.isSlowMachine()
                : table.of(node).condition() != Condition.WELL;
    }

    /** Whether the node is {@linkplain SchedulingDelayMonitor#isStarved starved}, by its own last word. */
    public boolean isStarved(NodeId node) {
        return node.equals(self()) ? lag().isStarved() : table.of(node).condition() == Condition.STARVED;
    }

    /** How long the node's syncs take, if its disk is slow by its very last word. Otherwise zero. */
    public Duration slowSyncTime(NodeId node) {
        if (node.equals(self())) {
            return ownDisk().isSlow() ? ownDisk().syncTime() : Duration.ZERO;
        }
        return Duration.ofMillis(table.of(node).report().getSlowSyncMillis());
    }

    public SlowDiskDetector ownDisk() {
        return services.ownDisk();
    }

    /** Whether the node's disk is {@linkplain SlowDiskDetector slow to sync}, or has been in the last few seconds. */
    public boolean hasSlowDisk(NodeId node) {
        return node.equals(self()) ? ownDisk().hasBeenSlow() : table.of(node).hasHadSlowDisk();
    }

    /** Has every reply carry this node's {@link PeerCpuBacklog}, whenever {@code source} gives one. It must not block. */
    public void mentionBacklog(Supplier<Optional<Duration>> source) {
        ownBacklog = source;
        services.mention(source);
    }

    /** How long a function would wait for a core here. */
    public Optional<Duration> ownBacklog() {
        return ownBacklog.get();
    }

    /** What the node's last reply mentioned. */
    public Optional<PeerCpuBacklog> backlogOf(NodeId node) {
        return table.backlogOf(node);
    }

    /** Has every reply carry the load of this node's disk. The source must not block. */
    public void mentionDiskLoad(Supplier<DiskLoad> source) {
        services.mentionDiskLoad(source);
    }

    /** By the node's last reply, and the time that has passed since. */
    public DiskLoad diskLoadOf(NodeId node) {
        return node.equals(self()) ? services.diskLoad() : table.diskLoadOf(node);
    }

    /** Whether the machine answers that nothing listens there, which unlike silence shows that no process runs. */
    public boolean isPortClosed(Address address, Deadline deadline) {
        try {
            return !closed && peerAt(new Route(address, null)).refusesConnections(TrafficClass.CONSENSUS, deadline);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** The addresses of nodes that have dialled this one and hold the secret. */
    public Set<Address> acquaintances() {
        return acquaintances.asMap().values().stream()
                .map(Acquaintance::address)
                .collect(Collectors.toSet());
    }

    public RefusedPeers refusedPeers() {
        return sockets.refusedPeers();
    }

    @Override
    public void close() {
        closed = true;
        sockets.close();
        services.close();
    }

    private <Q extends MessageLite, R extends MessageLite> RpcPayload<R> callAlong(
            Route route, Rpc<Q, R> rpc, RpcPayload<Q> request, Deadline patience, Deadline deadline) throws CallFailed {
        if (closed || deadline.hasPassed()) {
            throw new CallFailed.NotSent(closed ? "this node is closing" : "no time is left for " + rpc.name());
        }
        TrafficClass lane = carrierOf(rpc, route);
        return peerAt(route).connection(lane, rpc, patience).call(rpc, request, patience, deadline);
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<CompletableFuture<R>> tryCallAlong(
            Route route, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        if (self().equals(route.node()) || deadline.hasPassed()) {
            return Optional.empty();
        }
        TrafficClass lane = carrierOf(rpc, route);
        return peerAt(route).openConnection(lane).flatMap(open -> open.tryCall(rpc, request, deadline));
    }

    private static <R> CompletableFuture<R> onItsOwnThread(Callable<R> call) {
        var reply = new CompletableFuture<R>();
        Thread.startVirtualThread(() -> {
            try {
                reply.complete(call.call());
            } catch (Exception e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    private Route requireRouteTo(NodeId node) throws CallFailed.NotSent {
        return routeTo(node).orElseThrow(() -> new CallFailed.NotSent("no address is known for " + node));
    }

    private void sendHeartbeat(NodeId node) {
        routeTo(node).ifPresent(route -> peerAt(route).sendHeartbeat());
    }

    private TrafficClass carrierOf(Rpc<?, ?> rpc, Route route) {
        return rpc.lane() == TrafficClass.CONTINUATION ? peerAt(route).carrierOfContinuation() : rpc.lane();
    }

    private Peer peerAt(Route route) {
        return peers.compute(route, (_, known) -> (known == null ? new Peer(route, sockets) : known).touch());
    }

    private Optional<Route> routeTo(NodeId node) {
        Optional<Address> listed = directory.addressOf(node);
        return Optional.ofNullable(acquaintances.getIfPresent(node))
                .filter(met -> met.listedThen().equals(listed))
                .map(Acquaintance::address)
                .or(() -> listed)
                .map(address -> new Route(address, node));
    }

    private Route routeTo(Address listed) {
        var direct = new Route(listed, null);
        Peer peer = peers.get(direct);
        return peer != null && peer.hasFailed() ? routeToMemberAt(listed) : direct;
    }

    private Route routeToMemberAt(Address listed) {
        return acquaintances.asMap().keySet().stream()
                .filter(node -> isListedAt(node, listed))
                .flatMap(node -> routeTo(node).stream())
                .filter(route -> !route.address().equals(listed))
                .findAny()
                .orElse(new Route(listed, null));
    }

    private boolean isListedAt(NodeId node, Address address) {
        return directory.addressOf(node).filter(address::equals).isPresent();
    }

    private void meet(Handshake.Party party) {
        acquaintances.put(party.node(), new Acquaintance(party.address(), directory.addressOf(party.node())));
    }

    void sweep() {
        for (Route route : peers.keySet()) {
            peers.computeIfPresent(route, (_, peer) -> peer.sweep() ? null : peer);
        }
    }
}
