package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowMajorityTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String LOG = "lab/log";
    private static final int CALLS = 30;
    private static final int UPLOADS_WITH_EACH_CALL = 4;
    private static final int UPLOAD_BYTES = 300_000;
    private static final Duration CALL_INTERVAL = Duration.ofMillis(500);
    private static final Duration ANSWER_TIME = Duration.ofSeconds(30);

    @Test
    void invocationsThatWriteToAShardWithTwoSlowDisksEndInTime() throws InterruptedException {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(ClusterSpec.of(6, 1).withRacks(3));
        NodeClient client = cluster.node("c0").client();
        byte[] append = Folders.readBytes(
                Objects.requireNonNull(Checkout.shippedFunctions().get("append")));
        Retrying.untilOk(PATIENCE, () -> client.createBucket("lab"));
        Retrying.untilOk(PATIENCE, () -> client.deploy("append", append));
        Retrying.untilEnded(PATIENCE, () -> client.invokeAs("first", "append", Map.of("key", LOG, "line", "first")));
        List<String> slow = client.replicas(LOG).nodes().subList(0, 2);
        List<String> ids = names(client, CALLS, holders -> Collections.disjoint(holders, slow));
        List<String> uploads = names(client, UPLOADS_WITH_EACH_CALL, holders -> holders.containsAll(slow));

        List<String> accepted = new ArrayList<>();
        cluster.node(slow.get(0)).slowDisk(ByteSize.parse("256k"));
        cluster.node(slow.get(1)).slowDisk(ByteSize.parse("16k"));
        try {
            for (String id : ids) {
                uploads.forEach(name -> Thread.startVirtualThread(() -> upload(client, name)));
                if (client.submitAs(id, "append", Map.of("key", LOG, "line", id))
                                .status()
                        == 202) {
                    accepted.add(id);
                }
                Thread.sleep(CALL_INTERVAL);
            }
            Thread.sleep(ANSWER_TIME);

            assertThat(accepted.stream().filter(id -> !client.find(id).ended()))
                    .as("those that have no outcome after 30 s")
                    .isEmpty();
        } finally {
            slow.forEach(name -> cluster.node(name).restoreDiskSpeed());
        }
    }

    /** An invocation whose id is an object's name has its home with that object. */
    private static List<String> names(NodeClient client, int count, Predicate<List<String>> hasHolders) {
        return IntStream.range(0, 100_000)
                .mapToObj(i -> "lab/name" + i)
                .filter(name -> hasHolders.test(client.replicas(name).nodes()))
                .limit(count)
                .toList();
    }

    private static void upload(NodeClient client, String name) {
        byte[] content = new byte[UPLOAD_BYTES];
        new Random().nextBytes(content);
        try {
            var _ = client.put(name, content);
        } catch (RequestException _) {
            // It only has to keep the disks busy.
        }
    }
}
