package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.cluster.membership.wire.Found;
import dev.driftwood.cluster.membership.wire.FoundReply;
import dev.driftwood.cluster.membership.wire.KnockReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster when an operator asks for one. Thread-safe.
 *
 * <p>Why there is never a second cluster. Every request goes to the first seed, which takes one at a time. It founds only
 * if <em>every</em> seed has just said that it has the same list of seeds and no map. A majority of the seeds would not do,
 * since empty disks do not remember their votes. The founding is one atomic write of the first map to that seed's disk,
 * before any other node hears of it. So a request that is cut short has either founded the cluster, whose nodes then
 * join as any others do, or done nothing. Seeds whose data folders are all missing are known by their {@link ClusterFoundedMarker}.
 */
final class ClusterFounder {
    private static final Logger log = LoggerFactory.getLogger(ClusterFounder.class);
    private static final Rpc<Found, FoundReply> FOUND =
            Rpc.of("map.found", TrafficClass.CONTROL, Found.parser(), FoundReply.parser());

    private final Membership.Settings settings;
    private final FirstMapFetcher discovery;
    private final Transport transport;
    private final MapCache maps;

    ClusterFounder(Membership.Settings settings, FirstMapFetcher discovery, Transport transport, MapCache maps) {
        this.settings = settings;
        this.discovery = discovery;
        this.transport = transport;
        this.maps = maps;
    }

    void serve() {
        transport.serve(FOUND, (request, caller) -> found(request, caller.deadline()));
    }

    /** See {@link Membership#found}. */
    Optional<List<String>> request(Deadline deadline) throws NotApplied, OutcomeUnknown, AlreadyFoundedException {
        if (maps.current().isFounded()) {
            return Optional.empty();
        }
        Address first = discovery.seeds().getFirst();
        var request = Found.newBuilder().addAllSeeds(discovery.seedNames()).build();
        try {
            FoundReply reply = transport.call(first, FOUND, request, deadline);
            if (!reply.getFoundingMarks().isEmpty()) {
                throw new AlreadyFoundedException(reply.getFoundingMarks());
            }
            if (!reply.getObstacle().isEmpty()) {
                throw new NotApplied(reply.getObstacle());
            }
            return Optional.<List<String>>of(reply.getStorageNodesList()).filter(nodes -> !nodes.isEmpty());
        } catch (CallFailed e) {
            String reason = "the seed " + first + " does not answer: " + e.getMessage();
            if (e.mayHaveRun()) {
                throw new OutcomeUnknown(reason);
            }
            throw new NotApplied(reason);
        }
    }

    private synchronized FoundReply found(Found request, Deadline deadline) throws IOException {
        Map<Address, KnockReply> replies = maps.current().isFounded() ? Map.of() : discovery.knockEverywhere();
        if (maps.current().isFounded() || replies.values().stream().anyMatch(KnockReply::getHasCluster)) {
            return FoundReply.getDefaultInstance();
        }
        String marks = marksAmong(replies);
        if (!marks.isEmpty() && discovery.silentSeed(replies).isEmpty()) {
            return FoundReply.newBuilder().setFoundingMarks(marks).build();
        }
        List<Member> founders = foundersAmong(replies.values());
        List<String> storage = founders.stream()
                .filter(Member::takesReplicas)
                .map(Member::name)
                .toList();
        Optional<String> obstacle = discovery
                .silentSeed(replies)
                .or(() -> disagreement(request, replies))
                .or(() -> shortage(storage.size()))
                .or(() -> Optional.of("the request came too late").filter(_ -> deadline.hasPassed()));
        if (obstacle.isPresent()) {
            return FoundReply.newBuilder().setObstacle(obstacle.get()).build();
        }
        int shards = settings.shards().orElse(storage.size() * InitialLayout.SHARDS_PER_NODE);
        ClusterMap first = InitialLayout.of(new SecureRandom().nextLong(), founders, shards);
        if (!maps.beginWith(first)) {
            return FoundReply.getDefaultInstance();
        }
        log.info("Founded a cluster: {}", first);
        return FoundReply.newBuilder().addAllStorageNodes(storage).build();
    }

    /** One of each name. The other nodes find the map, and ask to join. */
    private List<Member> foundersAmong(Collection<KnockReply> replies) {
        var byName = new TreeMap<String, Member>();
        replies.stream()
                .filter(reply -> !Collections.disjoint(reply.getSeedsList(), discovery.seedNames()))
                .map(reply -> MapUpdates.memberOf(NodeId.parse(reply.getNode()), reply.getProfile()))
                .forEach(member -> byName.put(member.name(), member));
        return List.copyOf(byName.values());
    }

    private Optional<String> disagreement(Found request, Map<Address, KnockReply> replies) {
        if (!request.getSeedsList().equals(discovery.seedNames())) {
            return Optional.of(transport.address() + " has another list of seeds: " + discovery.seedNames());
        }
        return replies.entrySet().stream()
                .filter(reply -> discovery.seeds().contains(reply.getKey()))
                .filter(reply -> !reply.getValue().getSeedsList().equals(discovery.seedNames()))
                .findAny()
                .map(reply -> reply.getKey() + " has another list of seeds: "
                        + reply.getValue().getSeedsList());
    }

    private String marksAmong(Map<Address, KnockReply> replies) {
        return replies.entrySet().stream()
                .filter(reply -> discovery.seeds().contains(reply.getKey()))
                .filter(reply -> !reply.getValue().getFoundingMark().isEmpty())
                .map(reply -> reply.getValue().getFoundingMark() + " on " + reply.getKey())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private Optional<String> shortage(int storage) {
        int needed = settings.foundingNodes().orElse(1);
        if (needed == 0) {
            return Optional.of("cluster.founding_nodes=0 forbids it. Remove that setting from the seeds");
        }
        return Optional.of(
                        "it takes " + needed + " storage nodes (cluster.founding_nodes), and " + storage + " have come")
                .filter(_ -> storage < needed);
    }
}
