package dev.driftwood.store.lifecycle;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.write.VerifiedWallClock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The time that the wall clocks of a majority of a shard's voters have reached. One clock that is ahead cannot move it. */
public final class MajorityClock implements VerifiedWallClock.Clocks {
    private static final Rpc<Empty, Int64Value> TIME =
            Rpc.of("store.time", TrafficClass.CONTROL, Empty.parser(), Int64Value.parser());

    private final Transport transport;
    private final MapCache maps;

    public MajorityClock(Transport transport, MapCache maps, InstantSource wallClock) {
        this.transport = transport;
        this.maps = maps;
        transport.serve(TIME, (_, _) -> Int64Value.of(wallClock.millis()));
    }

    Optional<Instant> read(CommittedMembers members, Deadline deadline) {
        return reachedBy(
                members.majority(), ask(members.voters(), _ -> false, deadline).values());
    }

    /** It asks the key's holders and those of the map, which a writer has needed just before. */
    @Override
    public VerifiedWallClock.Readings read(KeyHash key, LongPredicate acceptable, Deadline deadline) {
        ClusterMap map = maps.current();
        if (!map.isFounded()) {
            return new VerifiedWallClock.Readings(List.of(), true, 0);
        }
        // A newcomer may vote already, though the map has not heard of it.
        List<NodeId> nodes = Stream.of(GroupId.MAP, map.shardFor(key))
                .flatMap(group -> map.group(group).stream())
                .flatMap(group -> group.hosts().stream())
                .distinct()
                .toList();
        Map<NodeId, Long> millis = ask(
                nodes,
                answers -> answers.values().stream().filter(acceptable::test).count() > nodes.size() / 2,
                deadline);
        Predicate<NodeId> isAnother = Predicate.not(transport.self()::equals);
        return new VerifiedWallClock.Readings(
                List.copyOf(millis.values()),
                nodes.stream().anyMatch(isAnother) && millis.keySet().stream().noneMatch(isAnother),
                nodes.size());
    }

    private Map<NodeId, Long> ask(Collection<NodeId> nodes, Predicate<Map<NodeId, Long>> enough, Deadline deadline) {
        return ParallelPeerQuery.of(
                        nodes,
                        node -> transport
                                .call(node, TIME, Empty.getDefaultInstance(), deadline)
                                .getValue())
                .await(enough, deadline);
    }

    static Optional<Instant> reachedBy(int majority, Collection<Long> millis) {
        return millis.stream()
                .sorted(Comparator.reverseOrder())
                .skip(majority - 1L)
                .findFirst()
                .map(Instant::ofEpochMilli);
    }
}
