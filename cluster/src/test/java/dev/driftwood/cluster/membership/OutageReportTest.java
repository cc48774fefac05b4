package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.cluster.membership.wire.Absentees;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The map's leader is scripted, and finds no node silent or impaired. */
class OutageReportTest {
    /** It is not conclusive if the leader is new, or if nodes that all answer have elected nobody. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAConclusiveRollCallShowsThatNoShardIsDown(boolean isConclusive, @TempDir Path folder) throws IOException {
        Identity identity = Identity.open(folder, "s0");
        var maps = new MapCache(folder);
        var anyPort = new Address("127.0.0.1", 0);
        var network = new Transport.Settings(anyPort, anyPort, new ClusterSecret("the cluster's own secret"), 1 << 24);
        var meters = new SimpleMeterRegistry();
        var groups = (Groups) Proxy.newProxyInstance(
                Groups.class.getClassLoader(),
                new Class<?>[] {Groups.class},
                (_, method, _) -> switch (method.getName()) {
                    case "query" -> ByteString.EMPTY;
                    case "leader" -> Optional.of(identity.id());
                    default -> null;
                });
        var settings = new Membership.Settings(
                Role.STORAGE, "r0", List.of(), Optional.empty(), Optional.empty(), Duration.ofMinutes(10));
        try (var transport = new Transport(identity.id(), network, maps, meters);
                var membership = new Membership(settings, identity, transport, maps, groups, meters)) {
            maps.offer(InitialLayout.of(
                    1, List.of(new Member(identity.id(), Role.STORAGE, "r0", transport.address())), 1));
            transport.serve(
                    ClusterController.ABSENTEES,
                    (_, _) -> Absentees.newBuilder().setConclusive(isConclusive).build());

            assertThat(membership.mayAnyShardBeDown()).isEqualTo(!isConclusive);
        }
    }
}
