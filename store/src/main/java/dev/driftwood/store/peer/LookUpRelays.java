package dev.driftwood.store.peer;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Combines the look-ups of a viral object across gateways. A gateway shares one look-up among its own callers, but among hundreds
 * of gateways each has one caller at a time. So they send theirs to a few <em>relays</em>, which every node derives from the key
 * and the map. Each relay has one look-up under way at the holders, and there are more relays the hotter the object is. Thread-safe.
 *
 * <p><b>Why the answer is fresh.</b> A relay keeps no answer. It serves a request only from a linearizable query that began after
 * that request arrived, and so after its callers began. Any node may be a relay, so nodes need not agree on who is one.
 */
public final class LookUpRelays {
    private static final Rpc<Locate, Located> RELAY = Rpc.of(
                    "store.relay-locate", TrafficClass.CONTROL, Locate.parser(), Located.parser())
            .asQuery()
            .endingWhenLate();

    private static final int LOOK_UPS_A_SECOND_FOR_A_RELAY = 1000;

    /** Fewer gateways have only so many look-ups under way, and share them well by themselves. */
    private static final int FEWEST_GATEWAYS = 16;

    /** A relay waits this long before each query, so that at most a quarter of its look-ups reach the holders. */
    private static final Duration PAUSE = Duration.ofMillis(4);

    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final int CANDIDATES = 8;

    private final Transport transport;
    private final MapCache maps;
    private final ShardClient shards;
    private final ObjectHeat heat;
    private final RequestCoalescer<Locate, Located> batches =
            new RequestCoalescer<>(Locate::getName, _ -> 0, this::ask);

    public LookUpRelays(Transport transport, MapCache maps, ShardClient shards, ObjectHeat heat) {
        this.transport = transport;
        this.maps = maps;
        this.shards = shards;
        this.heat = heat;
        transport.serve(RELAY, (locate, caller) -> {
            var answer = batches.callDetached(locate, caller.deadline());
            if (answer.state() != Future.State.SUCCESS) {
                throw new CallFailed.Refused("the holders of " + locate.getName() + " did not answer");
            }
            return answer.resultNow();
        });
    }

    /** Looks a hot object's current version up: through a relay if it is viral and that answers, and otherwise at any holder. */
    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        Located located = relayFor(key)
                .flatMap(relay -> through(relay, locate, deadline))
                .orElseGet(() -> shards.locateAtAnyHolder(key, locate, deadline));
        return shards.withoutOrphans(locate, located, deadline);
    }

    private Optional<Located> through(NodeId relay, Locate locate, Deadline deadline) {
        try {
            return Optional.of(transport.call(relay, RELAY, locate, deadline.atMost(PATIENCE)));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    private Optional<NodeId> relayFor(KeyHash key) {
        double rate = heat.opensPerSecond(key);
        if (rate < LOOK_UPS_A_SECOND_FOR_A_RELAY || rate < FEWEST_GATEWAYS * heat.opensPerSecondHere(key)) {
            return Optional.empty();
        }
        ClusterMap map = maps.current();
        List<Member> members = map.members();
        List<NodeId> holders = map.holders(map.shardFor(key));
        int relays = (int) Math.round(rate / LOOK_UPS_A_SECOND_FOR_A_RELAY);
        int rank = Math.floorMod(map.placeAmongMembers(transport.self()), relays);
        for (int tries = 0; tries < CANDIDATES; tries++) {
            Member member = members.get(Math.floorMod(key.value() + rank + (long) tries * relays, members.size()));
            NodeId node = member.id();
            if (!member.lost() && !holders.contains(node) && !transport.isLate(node) && !transport.isSwamped(node)) {
                return Optional.of(node);
            }
        }
        return Optional.empty();
    }

    private List<Located> ask(List<Locate> batch, Deadline deadline) {
        var _ = deadline.pause(PAUSE);
        Locate all = batch.getFirst().toBuilder()
                .setCallers(batch.stream().mapToInt(Locate::getCallers).sum())
                .build();
        return Collections.nCopies(batch.size(), shards.locateAtAnyHolder(KeyHash.of(all.getName()), all, deadline));
    }
}
