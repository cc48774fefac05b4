package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapBasedShardHealthTest {
    private static final int SHARDS = 6400;
    private static final int NODES = 600;
    private static final int FEW = 128;
    private static final Rpc<Empty, Empty> ANY = Rpc.of("any", TrafficClass.CONTROL, Empty.parser(), Empty.parser());

    /** Only one shard's holders can be dialled, at a port that this test holds and on which nothing listens. */
    @Test
    void amongThousandsOfShardsATickLooksAtFewYetFindsOneInTroubleAndRemembersIt(@TempDir Path folder)
            throws IOException {
        var maps = new MapCache(folder);
        List<NodeId> gone = holdersOf(5000);
        try (var closedPort = new Socket();
                Transport transport =
                        LoneTransport.open(node -> maps.addressOf(node).filter(_ -> gone.contains(node)))) {
            closedPort.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            maps.offer(largeMap(new Address("127.0.0.1", closedPort.getLocalPort())));
            var health = new MapBasedShardHealth(maps, new PeerSuspicion(transport, maps), () -> false);
            var breaker = new ShardCircuitBreaker(health);
            breaker.tick();
            assertThat(breaker.isAnyOpen()).isFalse();

            for (NodeId holder : gone) {
                var _ = transport.callAsync(
                        holder, ANY, Empty.getDefaultInstance(), Deadline.after(Duration.ofMinutes(1)));
            }
            Deadline.after(Duration.ofMinutes(1)).await(() -> {
                breaker.tick();
                return breaker.isAnyOpen();
            });
            for (int tick = 0; tick < 200; tick++) {
                breaker.tick();
                assertThat(breaker.isAnyOpen()).isTrue();
                assertThat(health.keysInDoubt()).hasSizeLessThan(FEW);
            }
        }
    }

    private static ClusterMap largeMap(Address ofAll) {
        long width = Long.divideUnsigned(-1L, SHARDS);
        return new ClusterMap(
                1,
                1,
                IntStream.range(0, NODES)
                        .mapToObj(n -> new Member(node(n), Role.STORAGE, "rack", ofAll))
                        .toList(),
                IntStream.range(0, SHARDS)
                        .mapToObj(n -> new Shard(new ShardId(n + 1), Long.MIN_VALUE + n * width))
                        .toList(),
                IntStream.range(0, SHARDS)
                        .mapToObj(n -> GroupPlacement.founded(new ShardId(n + 1), holdersOf(n)))
                        .toList());
    }

    private static List<NodeId> holdersOf(int shard) {
        return IntStream.range(shard, shard + 3).mapToObj(n -> node(n % NODES)).toList();
    }

    private static NodeId node(int number) {
        return new NodeId("s" + number, number + 1);
    }
}
