package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostPrivileges;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SteeredReadsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;
    private static Box box;

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1));
        box = Box.on(cluster);
    }

    @Test
    void aHotObjectIsPulledTwiceAndItsOverwriteIsSeenAtOnce() {
        Holder reader = new Holder(cluster.node("c0"));
        byte[] first = box.put("hot", 3 * MIB);

        for (int i = 0; i < 10; i++) {
            assertThat(box.get(reader.node(), "hot")).isEqualTo(first);
        }
        assertThat(reader.metric("pulled_bytes_total")).isEqualTo(2 * first.length);

        byte[] second = box.put("hot", 2 * MIB);
        assertThat(box.get(reader.node(), "hot")).isEqualTo(second);
    }

    @Test
    void aHolderWithASlowDiskNoticesAndReadsFromTheOthers() {
        assumeTrue(HostPrivileges.overNetwork(), "slowing a disk needs root");
        Holder slow = new Holder(cluster.node("s0"));
        List<String> keys = IntStream.range(0, 16).mapToObj(i -> "cold" + i).toList();
        keys.forEach(key -> box.putOnEveryHolder(key, 8 * MIB));
        slow.dropFromPageCache();
        slow.node().slowDisk(ByteSize.parse("8m"));

        List<Boolean> right =
                Parallel.map(keys, 4, key -> Arrays.equals(box.get(slow.node(), key), Box.content(key, 8 * MIB)));

        double fromPeers = slow.metric("read_bytes_total{from=\"peer\"");
        slow.node().restoreDiskSpeed();
        assertThat(right).containsOnly(true);
        assertThat(fromPeers).isPositive();
    }
}
