package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.membership.wire.Knock;
import dev.driftwood.cluster.membership.wire.KnockReply;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node with no map gets one: from any node that has one. It never founds a cluster by itself, because an empty
 * disk cannot know whether it is new, or stands in for one that is not mounted. That takes a {@link ClusterFounder}.
 */
final class FirstMapFetcher {
    private static final Logger log = LoggerFactory.getLogger(FirstMapFetcher.class);
    private static final Rpc<Knock, KnockReply> KNOCK =
            Rpc.of("map.knock", TrafficClass.CONTROL, Knock.parser(), KnockReply.parser());
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Nodes that dialled this one are asked too. They are how an empty disk finds a cluster whose seeds are gone. */
    private static final int MAX_ACQUAINTANCES_ASKED = 3;

    private final Member self;
    private final List<Address> seeds;
    private final ClusterFoundedMarker mark;
    private final Transport transport;
    private final MapCache maps;
    private final MapGossip gossip;

    /** The nodes that have knocked here while this one had no map. */
    private final Set<Address> waiting = ConcurrentHashMap.newKeySet();

    FirstMapFetcher(
            Member self,
            List<Address> seeds,
            ClusterFoundedMarker mark,
            Transport transport,
            MapCache maps,
            MapGossip gossip) {
        this.self = self;
        this.mark = mark;
        this.seeds = seeds.stream()
                .distinct()
                .sorted(Comparator.comparing(Address::toString))
                .toList();
        this.transport = transport;
        this.maps = maps;
        this.gossip = gossip;
    }

    void serve() {
        maps.onChange(mark::follow);
        mark.follow(maps.current());
        transport.serve(KNOCK, (_, caller) -> answer(caller.address()));
    }

    /** Tries once to get a map, and returns what is in the way, if anything is. */
    Optional<String> search() {
        var addresses = new LinkedHashSet<>(seeds);
        transport.acquaintances().stream()
                .filter(address -> !waiting.contains(address))
                .limit(MAX_ACQUAINTANCES_ASKED)
                .forEach(addresses::add);
        Map<Address, KnockReply> replies = knockAt(addresses);
        List<Address> sources = replies.entrySet().stream()
                .filter(reply -> reply.getValue().getHasCluster())
                .map(Map.Entry::getKey)
                .toList();
        if (!sources.isEmpty()) {
            MapGossip.anyOf(sources).ifPresent(gossip::compareWith);
            return maps.current().isFounded() ? Optional.empty() : Optional.of("fetching the map");
        }
        return silentSeed(replies)
                .or(() -> Optional.of("no seed belongs to a cluster. If they once did, see that their data folders are"
                        + " mounted. If this is a new cluster, run `driftwood init` once"));
    }

    /** In the same order on every node that has the same ones. */
    List<Address> seeds() {
        return seeds;
    }

    List<String> seedNames() {
        return seeds.stream().map(Address::toString).toList();
    }

    /** The replies of the seeds, and of every node that has called this one. */
    Map<Address, KnockReply> knockEverywhere() {
        var addresses = new HashSet<>(seeds);
        addresses.addAll(waiting);
        addresses.addAll(transport.acquaintances());
        return knockAt(addresses);
    }

    Optional<String> silentSeed(Map<Address, KnockReply> replies) {
        return seeds.stream()
                .filter(seed -> !replies.containsKey(seed))
                .findFirst()
                .map(seed -> "the seed " + seed + " does not answer. Is it running, with the same secret?");
    }

    private Map<Address, KnockReply> knockAt(Set<Address> addresses) {
        return FanOut.ask(addresses, address -> {
            try {
                return Optional.of(
                        transport.call(address, KNOCK, Knock.getDefaultInstance(), Deadline.after(CALL_TIMEOUT)));
            } catch (CallFailed e) {
                log.debug("{}", e.getMessage());
                return Optional.empty();
            }
        });
    }

    private KnockReply answer(Address caller) {
        boolean hasCluster = maps.current().isFounded();
        if (!hasCluster) {
            waiting.add(caller);
        }
        return KnockReply.newBuilder()
                .setNode(self.id().toString())
                .setProfile(MapUpdates.profileOf(self))
                .setHasCluster(hasCluster)
                .setFoundingMark(mark.find().orElse(""))
                .addAllSeeds(seedNames())
                .build();
    }
}
