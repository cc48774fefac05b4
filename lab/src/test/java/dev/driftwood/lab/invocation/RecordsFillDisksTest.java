package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A key that may write nothing sends invocations until it is refused. Then the owner's records fill the disks. */
class RecordsFillDisksTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int SMALL_DISK_MIB = 320;
    private static final int CALLS_IN_A_ROUND = 24;
    private static final int MOST_ROUNDS = 400;

    @Test
    void theOwnerCanStillDeleteAndRevokeAndTheClusterRecoversOnceRecordsExpire() throws IOException {
        fillAndRecover(LAB, 3);
    }

    static void fillAndRecover(ClusterFixture lab, int smallDisks) throws IOException {
        LocalCluster nodes = lab.create(ClusterSpec.of(3, 0).withSetting("cluster.shards", "4"));
        var mounts = new ArrayList<String>();
        try {
            for (LabNode node : nodes.nodes().subList(0, smallDisks)) {
                String folder = Folders.create(node.dataDir()).toString();
                assumeTrue(
                        ExternalCommand.of(
                                        "mount", "-t", "tmpfs", "-o", "size=" + SMALL_DISK_MIB + "m", "small", folder)
                                .succeeds(),
                        "mounting needs root");
                mounts.add(folder);
            }
            fillAndRecover(TestCluster.on(nodes.start()));
        } finally {
            nodes.killAll();
            mounts.forEach(
                    folder -> ExternalCommand.of("umount", "--lazy", folder).run());
        }
    }

    private static void fillAndRecover(TestCluster cluster) throws IOException {
        NodeClient owner = cluster.client();
        cluster.deployGuest("noise", "noise");
        cluster.putSource("test/large", "to be deleted");
        JsonNode key = newKey(owner, "no-writes");
        var caller = new NodeClient(owner.url(), key.path("token").asText());
        InvocationReply first =
                Retrying.untilEnded(TestCluster.PATIENCE, () -> caller.invokeAs("first", "noise", "{}"));

        floodUntilRefused(caller, "has no room");
        var other =
                new NodeClient(owner.url(), newKey(owner, "other").path("token").asText());
        for (int call = 0; call < CALLS_IN_A_ROUND; call++) {
            String id = "other-" + call;
            // A busy machine may put it off, but one refusal for lack of room is one too many.
            InvocationReply reply = await().atMost(TestCluster.PATIENCE)
                    .until(
                            () -> other.invokeAs(id, "noise", "{}"),
                            each -> each.ended() || each.errorMessage().matches(".*(has no room|are full).*"));
            assertThat(reply.state())
                    .as("another key's call: %s", reply.errorMessage())
                    .isEqualTo("succeeded");
        }
        await().atMost(TestCluster.PATIENCE)
                .until(
                        () -> owner.put("test/new", new byte[1 << 20]),
                        put -> put.status() != 503 && put.status() != 504)
                .orThrow();

        floodUntilRefused(owner, "are full");
        assertThat(caller.invokeAs("first", "noise", "{}").json()).isEqualTo(first.json());
        owner.delete("test/large").orThrow();
        owner.send("DELETE", "/v1/keys/" + key.path("access_key").asText()).orThrow();
        assertThat(caller.invoke("noise", "{}").status()).isIn(401, 403);
        owner.send("DELETE", "/v1/functions/sample").orThrow();
        assertThat(owner.invoke("sample", "{}").status()).isEqualTo(404);
        assertThat(cluster.nodes().nodes())
                .allMatch(LabNode::isRunning)
                .noneMatch(node -> node.log().contains("The disk is full"));

        // The nodes also have to start on these disks.
        cluster.nodes().killAll();
        cluster.nodes().nodes().forEach(node -> node.setSetting("invocation.keep_records", "10s"));
        cluster.nodes().start();
        await().atMost(TestCluster.PATIENCE)
                .until(() ->
                        cluster.nodes().node("s0").dataDir().toFile().getUsableSpace() > ((SMALL_DISK_MIB / 2) << 20));
        assertThat(cluster.invoke(cluster.nodes().node("s0"), "again", "noise", "{}")
                        .succeeded())
                .isTrue();
        cluster.putSource("test/large", "there is room again");
    }

    private static JsonNode newKey(NodeClient owner, String name) {
        String key = "{\"name\": \"%s\", \"invoke\": [\"noise\"]}".formatted(name);
        return owner.send("POST", "/v1/keys", BodyPublishers.ofString(key))
                .orThrow()
                .json();
    }

    private static void floodUntilRefused(NodeClient caller, String why) {
        List<InvocationReply> round;
        int rounds = 0;
        do {
            assertThat(rounds++).isLessThan(MOST_ROUNDS);
            round = Parallel.map(
                    IntStream.range(0, CALLS_IN_A_ROUND).boxed().toList(), 6, _ -> caller.invoke("noise", "{}"));
            assertThat(round).extracting(InvocationReply::state).isSubsetOf("succeeded", "refused");
        } while (!round.stream().allMatch(reply -> reply.errorMessage().contains(why)));

        assertThat(round).extracting(InvocationReply::status).containsOnly(503);
    }
}
