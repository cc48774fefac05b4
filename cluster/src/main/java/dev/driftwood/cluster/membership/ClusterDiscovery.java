package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.cluster.membership.wire.Knock;
import dev.driftwood.cluster.membership.wire.KnockReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node with no map gets one: from any node that has one, or else by founding a cluster.
 *
 * <p>Why there is never a second cluster: only the first seed founds, and only when <em>every</em> seed has just said
 * that it has the same list of seeds and has never had a map. A seed that lost its disk therefore waits while any other
 * seed is out of reach, and joins as soon as one answers. A majority of the seeds would not do, since empty disks do not
 * remember their votes. For the same reason one seed alone founds nothing, unless told that it is the whole cluster.
 * If every seed is emptied at once and no member calls, only a {@link FoundingMark} or their settings can still know better.
 */
final class ClusterDiscovery {
    private static final Logger log = LoggerFactory.getLogger(ClusterDiscovery.class);
    private static final Rpc<Knock, KnockReply> KNOCK =
            Rpc.of("map.knock", TrafficClass.CONTROL, Knock.parser(), KnockReply.parser());
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Nodes that dialled this one are asked too. They are how an empty disk finds a cluster whose seeds are gone. */
    private static final int MAX_ACQUAINTANCES_ASKED = 3;

    /** A node that has stopped knocking for this long is left out of the founding. */
    private static final Duration CANDIDACY = Duration.ofSeconds(10);

    /** Unless told how many to expect, the founder waits until no new node has come for this long. */
    private static final Duration GATHERING = Duration.ofSeconds(5);

    private record Candidate(Member member, Deadline expiry) {}

    private final Member self;
    private final Membership.Settings settings;
    private final List<Address> seeds;
    private final Transport transport;
    private final MapCache maps;
    private final MapGossip gossip;
    private final Optional<FoundingMark> mark;
    private final Map<String, Candidate> candidates = new HashMap<>();
    private Deadline gathered = Deadline.after(GATHERING);

    ClusterDiscovery(Member self, Membership.Settings settings, Transport transport, MapCache maps, MapGossip gossip) {
        this.self = self;
        this.settings = settings;
        this.seeds = settings.seeds().stream()
                .distinct()
                .sorted(Comparator.comparing(Address::toString))
                .toList();
        this.transport = transport;
        this.maps = maps;
        this.gossip = gossip;
        this.mark = settings.foundingMark().map(path -> new FoundingMark(path, seeds));
    }

    void serve() {
        mark.ifPresent(own -> {
            maps.onChange(_ -> own.follow(maps.current()));
            own.follow(maps.current());
        });
        transport.serve(KNOCK, (knock, _) -> answer(knock));
    }

    /** Tries once to get a map, and returns what is in the way, if anything is. */
    Optional<String> search() {
        var addresses = new LinkedHashSet<>(seeds);
        transport.acquaintances().stream()
                .filter(address -> !isCandidate(address))
                .limit(MAX_ACQUAINTANCES_ASKED)
                .forEach(addresses::add);
        Map<Address, KnockReply> replies = FanOut.ask(addresses, this::knock);
        List<Address> sources = replies.entrySet().stream()
                .filter(reply -> reply.getValue().getHasCluster())
                .map(Map.Entry::getKey)
                .toList();
        if (!sources.isEmpty()) {
            MapGossip.anyOf(sources).ifPresent(gossip::compareWith);
            return maps.current().isFounded() ? Optional.empty() : Optional.of("fetching the map");
        }
        for (Address seed : seeds) {
            KnockReply reply = replies.get(seed);
            if (reply == null) {
                return Optional.of("no cluster was found, and founding one takes every seed, but " + seed
                        + " does not answer. Is it running, with the same secret?");
            }
            if (!reply.getFoundingMark().isEmpty()) {
                return Optional.of(
                        ("%s was a seed of a cluster that has other storage nodes, so this node waits for one of them"
                                        + " to call. To found a new cluster instead, delete %s there")
                                .formatted(seed, reply.getFoundingMark()));
            }
            if (!reply.getSeedsList().equals(seedNames())) {
                return Optional.of(
                        "no cluster was found, and " + seed + " has another list of seeds: " + reply.getSeedsList());
            }
        }
        KnockReply first = replies.get(seeds.getFirst());
        return first != null && first.getNode().equals(self.id().toString())
                ? found()
                : Optional.of("waiting for " + seeds.getFirst() + " to found the cluster");
    }

    private Optional<KnockReply> knock(Address address) {
        var knock = Knock.newBuilder()
                .setNode(self.id().toString())
                .setProfile(MapUpdates.profileOf(self))
                .build();
        try {
            return Optional.of(transport.call(address, KNOCK, knock, Deadline.after(CALL_TIMEOUT)));
        } catch (CallFailed e) {
            log.debug("{}", e.getMessage());
            return Optional.empty();
        }
    }

    private synchronized KnockReply answer(Knock knock) {
        boolean hasCluster = maps.current().isFounded();
        if (!hasCluster) {
            Member member = MapUpdates.memberOf(NodeId.parse(knock.getNode()), knock.getProfile());
            if (candidates.put(member.name(), new Candidate(member, Deadline.after(CANDIDACY))) == null) {
                gathered = Deadline.after(GATHERING);
            }
        }
        return KnockReply.newBuilder()
                .setNode(self.id().toString())
                .setHasCluster(hasCluster)
                .addAllSeeds(seedNames())
                .setFoundingMark(mark.flatMap(FoundingMark::ifPresent)
                        .map(Path::toString)
                        .orElse(""))
                .build();
    }

    private synchronized boolean isCandidate(Address address) {
        return candidates.values().stream()
                .anyMatch(candidate -> candidate.member().address().equals(address)
                        && !candidate.expiry().hasPassed());
    }

    private synchronized Optional<String> found() {
        candidates.values().removeIf(candidate -> candidate.expiry().hasPassed());
        List<Member> founders =
                candidates.values().stream().map(Candidate::member).toList();
        int storage = (int) founders.stream().filter(Member::takesReplicas).count();
        int needed = settings.foundingNodes().orElse(RebalancePlanner.REPLICAS);
        if (needed == 0) {
            return Optional.of("no cluster was found, and cluster.founding_nodes=0 forbids founding another");
        }
        if (seeds.size() == 1 && needed > 1) {
            return Optional.of(
                    "one seed cannot found a cluster safely. List at least two, or set cluster.founding_nodes to 1 for a cluster of one");
        }
        if (storage < needed) {
            return Optional.of("founding takes " + needed + " storage nodes (cluster.founding_nodes), and " + storage
                    + " have come");
        }
        if (settings.foundingNodes().isEmpty() && !gathered.hasPassed()) {
            return Optional.of("waiting a moment for more founders");
        }
        int shards = settings.shards().orElse(storage * InitialLayout.SHARDS_PER_NODE);
        ClusterMap first = InitialLayout.of(new SecureRandom().nextLong(), founders, shards);
        maps.offer(first);
        log.info(
                "Founded a cluster: {}. Now set cluster.founding_nodes=0 on the seeds, so that none founds another",
                first);
        return Optional.empty();
    }

    private List<String> seedNames() {
        return seeds.stream().map(Address::toString).toList();
    }
}
