package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Folders;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LowDiskRepairTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String DEAD = "s3";
    private static final String LOW = "s4";

    /** The low disk is left about 400 MiB: less than its reserve, and far more than stops a shard. */
    @Test
    void aLostNodesShardsAreRepairedWhereThereIsRoomAndGoOnTakingUploads() {
        LocalCluster cluster = LAB.create(
                ClusterSpec.of(5, 0).withSetting("cluster.lost_after", "8s").withSetting("store.disk_reserve", "512m"));
        var disk = Folders.create(cluster.node(LOW).dataDir()).toFile();
        assumeTrue(
                ExternalCommand.of("mount", "-t", "tmpfs", "-o", "size=4g", "small", disk.getPath())
                        .succeeds(),
                "mounting needs root");
        try {
            var operator = new Operator(cluster.start().node("s0"));
            NodeClient client = operator.console().client();
            operator.awaitSettledOn("s0", "s1", "s2", DEAD, LOW);
            Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("box"));
            List<String> keys = IntStream.range(0, 60)
                    .mapToObj(i -> "box/" + i)
                    .filter(key -> client.replicas(key).nodes().contains(DEAD)
                            && !client.replicas(key).nodes().contains(LOW))
                    .toList();
            uploadTo(keys, client);
            long size = disk.getTotalSpace() - disk.getUsableSpace() + (400 << 20);
            ExternalCommand.of("mount", "-o", "remount,size=" + size, disk.getPath())
                    .run();

            cluster.node(DEAD).kill();

            operator.awaitStatus(
                    "repaired",
                    now -> now.settled() && Operator.statesOf(DEAD, now).isEmpty());
            assertThat(keys)
                    .isNotEmpty()
                    .allSatisfy(key ->
                            assertThat(client.replicas(key).nodes()).containsExactlyInAnyOrder("s0", "s1", "s2"));
            uploadTo(keys, client);
        } finally {
            cluster.killAll();
            ExternalCommand.of("umount", "--lazy", disk.getPath()).run();
        }
    }

    private static void uploadTo(List<String> keys, NodeClient client) {
        keys.forEach(key -> Retrying.untilOk(
                Operator.PATIENCE, () -> client.put(key, Writers.randomBytes(key.hashCode(), 1 << 20))));
    }
}
