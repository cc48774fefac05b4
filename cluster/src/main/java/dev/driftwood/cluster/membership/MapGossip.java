package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.membership.wire.Sync;
import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcCaller;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.ReplicaHealthReport;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Spreads the map from node to node, so that its leader's work does not grow with the cluster.
 *
 * <p>There is one message, "this is my epoch", after which whoever is behind fetches the difference. A node that gets a
 * new map says so to the members 1, 2, 4, 8... places after it, which reaches everyone in a logarithmic number of steps
 * and by many paths. At rest it says so to one of them every few seconds.
 */
final class MapGossip implements AutoCloseable {
    private static final Rpc<Sync, SyncReply> SYNC =
            Rpc.of("map.sync", TrafficClass.CONTROL, Sync.parser(), SyncReply.parser());
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RESTING_INTERVAL = Duration.ofSeconds(3);

    /** Changes that come closer together than this travel as one, and doubts are looked into no more often. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(50);

    private final Transport transport;
    private final MapCache maps;
    private final List<Address> seeds;
    private final BooleanSupplier isWaitingForWitnesses;
    private final Supplier<ReplicaHealthReport> holding;
    private final PeriodicTask telling = new PeriodicTask("map-telling", RESTING_INTERVAL, this::tell);
    private final PeriodicTask fetching = new PeriodicTask("map-fetching", RESTING_INTERVAL, this::fetch);
    private final AtomicReference<Optional<Address>> knowsBetter = new AtomicReference<>(Optional.empty());
    private long toldEpoch;

    MapGossip(
            Transport transport,
            MapCache maps,
            List<Address> seeds,
            BooleanSupplier isWaitingForWitnesses,
            Supplier<ReplicaHealthReport> holding) {
        this.holding = holding;
        this.isWaitingForWitnesses = isWaitingForWitnesses;
        this.transport = transport;
        this.maps = maps;
        this.seeds = seeds;
    }

    void start() {
        transport.serve(SYNC, this::answer);
        maps.onChange(_ -> telling.wake());
        maps.onDoubt(node -> maps.addressOf(node).ifPresent(this::fetchSoon));
        telling.start();
        fetching.start();
    }

    /** Compares maps with whoever listens at the address, and returns who that was. Empty if nobody answered. */
    Optional<NodeId> compareWith(Address address) {
        return exchangeWith(address).map(reply -> NodeId.parse(reply.getNode()));
    }

    /** That very member's reply, if it gives one. */
    Optional<SyncReply> call(Member member) {
        return exchangeWith(member.address())
                .filter(reply -> reply.getNode().equals(member.id().toString()));
    }

    private Optional<SyncReply> exchangeWith(Address address) {
        ClusterMap map = maps.current();
        var sync = Sync.newBuilder()
                .setCluster(map.cluster())
                .setEpoch(map.epoch())
                .build();
        try {
            SyncReply reply = transport.call(address, SYNC, sync, Deadline.after(CALL_TIMEOUT));
            if (reply.hasUpdate()) {
                maps.offer(reply.getUpdate());
            }
            return Optional.of(reply);
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    /** Whether that very member answers. A node with an empty disk in its place learns of the cluster by being asked. */
    boolean answers(Member member) {
        return call(member).isPresent();
    }

    @Override
    public void close() {
        telling.close();
        fetching.close();
    }

    private SyncReply answer(Sync theirs, RpcCaller caller) throws CallFailed.Refused {
        ClusterMap map = maps.current();
        if (map.isFounded() && theirs.getEpoch() > 0 && theirs.getCluster() != map.cluster()) {
            throw new CallFailed.Refused("this node belongs to another cluster");
        }
        ReplicaHealthReport own = holding.get();
        var reply = SyncReply.newBuilder()
                .setNode(transport.self().toString())
                .setShortOfRoom(own.isShortOfRoom())
                .setBehind(own.isBehind())
                .setLacksFiles(own.files().lacksSome())
                .setLostFiles(own.files().lost())
                .setFilesAreSpare(own.files().areAllSpare())
                .setReceiving(own.isReceiving())
                .setLacksLeader(own.lacksLeader())
                .addAllFollowersBehind(
                        own.followersBehind().stream().map(NodeId::toString).toList())
                .setStarved(transport.lag().isStarved())
                .setSavesNothing(transport.ownDisk().savesNothing() && !own.isShortOfRoom())
                .setSlowDisk(transport.ownDisk().isSlow())
                .setWaiting(isWaitingForWitnesses.getAsBoolean());
        transport
                .stateOf(transport.self())
                .report()
                .getReplicas()
                .getLeaderlessMillisMap()
                .forEach((group, millis) -> {
                    if (millis >= ShardCircuitBreaker.OUTAGE.toMillis()) {
                        reply.addLeaderlessGroups(group);
                    }
                });
        if (theirs.getEpoch() > map.epoch()) {
            fetchSoon(caller.address());
        } else if (theirs.getEpoch() < map.epoch()) {
            reply.setUpdate(maps.updateSince(theirs.getEpoch()));
        }
        return reply.build();
    }

    private void tell() throws InterruptedException {
        ClusterMap map = maps.current();
        List<Address> neighbours =
                map.neighboursOf(transport.self()).stream().map(Member::address).toList();
        if (map.epoch() > toldEpoch) {
            toldEpoch = map.epoch();
            neighbours.forEach(this::compareInBackground);
            Thread.sleep(SHORTEST_INTERVAL);
        } else if (map.isFounded()) {
            Thread.startVirtualThread(() -> stayInTouch(map, neighbours));
        }
    }

    /** After a long absence a node's neighbours may all be gone, so it tries every address that it has heard of. */
    private void stayInTouch(ClusterMap map, List<Address> neighbours) {
        if (anyOf(neighbours).flatMap(this::compareWith).isEmpty()) {
            anyOf(seeds).ifPresent(this::compareInBackground);
            var known = Stream.concat(map.members().stream().map(Member::address), transport.acquaintances().stream());
            anyOf(known.toList()).ifPresent(this::compareInBackground);
        }
    }

    private void compareInBackground(Address address) {
        Thread.startVirtualThread(() -> compareWith(address));
    }

    private void fetchSoon(Address address) {
        knowsBetter.set(Optional.of(address));
        fetching.wake();
    }

    /** One fetch at a time, so that a change is fetched once however many neighbours announce it. */
    private void fetch() throws InterruptedException {
        Optional<Address> source = knowsBetter.getAndSet(Optional.empty());
        if (source.isPresent()) {
            compareWith(source.get());
            Thread.sleep(SHORTEST_INTERVAL);
        }
    }

    static Optional<Address> anyOf(List<Address> addresses) {
        return addresses.isEmpty()
                ? Optional.empty()
                : Optional.of(addresses.get(ThreadLocalRandom.current().nextInt(addresses.size())));
    }
}
