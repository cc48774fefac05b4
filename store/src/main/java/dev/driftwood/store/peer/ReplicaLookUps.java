package dev.driftwood.store.peer;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import java.time.Duration;
import java.util.Optional;

/**
 * Asks a shard's holders where a given version's bytes are, without consensus. That never changes, so an answer from any
 * replica that has the version is right, and one surviving holder is enough.
 */
public final class ReplicaLookUps {
    private static final Rpc<Locate, Located> LOCATE =
            Rpc.of("store.locate", TrafficClass.CONTROL, Locate.parser(), Located.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Transport transport;
    private final MapCache maps;

    public ReplicaLookUps(Transport transport, MapCache maps, ShardClient shards) {
        this.transport = transport;
        this.maps = maps;
        transport.serve(
                LOCATE,
                (locate, _) -> shards.readHere(
                                shards.of(KeyHash.of(locate.getName())), (view, _) -> view.locate(locate))
                        .filter(Located::hasVersion)
                        .orElseThrow(() -> new CallFailed.Refused("this node has no replica with that version")));
    }

    /** An empty result does not prove that the version is gone, since the replicas that answered may be behind. */
    public Optional<Located> locate(KeyHash key, Locate locate, Deadline deadline) {
        if (locate.getVersion() == 0) {
            throw new IllegalArgumentException("only a majority knows which version is current");
        }
        Deadline soon = deadline.atMost(PATIENCE);
        var map = maps.current();
        return ParallelPeerQuery.of(
                        map.holders(map.shardFor(key)), holder -> transport.call(holder, LOCATE, locate, soon))
                .await(answers -> !answers.isEmpty(), soon)
                .values()
                .stream()
                .findAny();
    }
}
