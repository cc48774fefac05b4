package dev.driftwood.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.MapCache;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormatUpgradeTest {
    /** A node that retires gets a new folder of the oldest format, though its process has long used the newest. */
    @Test
    void aMemberSealsItsFolderEvenIfItsProcessHasTheFormatAlready(@TempDir Path disk) throws IOException {
        Identity rejoined = Identity.open(disk, "s0");
        ChecksummedFile seal = FormatVersion.V37.seal(rejoined.stateDir().resolve("identity"));
        seal.replace(rejoined.id().toString().getBytes(UTF_8));
        var maps = new MapCache(disk);
        var anyPort = new Address("127.0.0.1", 0);
        var network = new Transport.Settings(anyPort, anyPort, new ClusterSecret("the cluster's own secret"), 1 << 24);
        var noGroups = (Groups)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Groups.class}, (_, _, _) -> null);

        try (var transport = new Transport(rejoined.id(), network, maps, new SimpleMeterRegistry());
                var upgrade =
                        new FormatUpgrade(rejoined, transport, new MapClient(noGroups, maps), MonotonicClock.SYSTEM)) {
            upgrade.start();
        }

        assertThat(FormatVersion.checksummedFile(seal.path()).formatOnDisk())
                .hasValue(FormatVersion.active().number());
    }
}
