package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NoMajorityTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PROMISED = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** Enough that some keys' shards are led by the node that is left, which then proposes what it cannot commit. */
    private static final int KEYS = 12;

    private static final String ARGUMENTS = "{\"key\": \"box/log-%d\", \"line\": \"x\"}";

    /** Paused nodes are the hard case: their sockets stay open, so nothing but a deadline ends a wait for them. */
    @Test
    void everyRequestGetsAnErrorWithinTenSecondsThatTellsTheTruthAboutItsWrite() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0)).deployShippedFunctions("append");
        NodeClient client = cluster.nodes().getFirst().client();
        var api = new OpenApi(client);
        Retrying.untilOk(PATIENCE, () -> client.createBucket("box"));
        for (int i = 0; i < KEYS; i++) {
            client.put("box/" + i, "old").orThrow();
        }
        client.invoke("append", ARGUMENTS.formatted(-1));

        List<LabNode> majority = cluster.nodes().subList(1, 3);
        majority.forEach(LabNode::pause);
        List<Supplier<Response>> requests = requests(client.withTimeout(PROMISED));
        List<Response> replies = Parallel.map(requests, requests.size(), Supplier::get);
        majority.forEach(LabNode::resume);

        for (Response reply : replies) {
            assertThat(reply.status()).as("%s", reply).isIn(503, 504);
            assertThat(reply.header("Retry-After").isPresent()).isEqualTo(reply.status() == 503);
        }
        for (int i = 0; i < KEYS; i++) {
            checkWrite(client, "box/" + i, replies.get(2 * i));
            Response invoked = replies.get(2 * i + 1);
            checkInvocation(client, i, api.check("invoke", invoked.status(), invoked));
        }
    }

    @Test
    void aDownloadThatLosesEveryHolderIsBrokenOffAndDoesNotHang() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 1));
        NodeClient client = cluster.client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("box"));
        client.put("box/long", new byte[48 << 20]).orThrow();
        var download =
                cluster.nodes().getLast().url().resolve("/box/long").toURL().openConnection();
        download.setRequestProperty("Authorization", "Bearer " + client.token());
        download.setReadTimeout((int) PROMISED.toMillis());
        List<LabNode> holders = cluster.nodes().subList(0, 3);

        try (var body = download.getInputStream()) {
            holders.forEach(LabNode::pause);

            assertThatIOException().isThrownBy(body::readAllBytes).isNotInstanceOf(SocketTimeoutException.class);
        } finally {
            holders.forEach(LabNode::resume);
        }
    }

    /** A write and an invocation for each key, and then one request of every other kind. */
    private static List<Supplier<Response>> requests(NodeClient client) {
        var requests = new ArrayList<Supplier<Response>>();
        for (int i = 0; i < KEYS; i++) {
            String key = "box/" + i;
            var body = new byte[i % 2 == 0 ? 10 : 8 << 20];
            var arguments = BodyPublishers.ofString(ARGUMENTS.formatted(i));
            requests.add(() -> client.put(key, body));
            requests.add(() -> client.send("POST", "/v1/functions/append/invocations", arguments));
        }
        requests.add(() -> client.get("box/0"));
        requests.add(() -> client.delete("box/other"));
        requests.add(() -> client.list("box", ""));
        requests.add(() -> client.createBucket("another"));
        requests.add(() -> client.send("GET", "/v1/functions"));
        requests.add(() -> client.send("GET", "/v1/invocations/any"));
        return requests;
    }

    private static void checkWrite(NodeClient client, String key, Response reply) {
        if (reply.status() == 504) {
            assertThat(reply.text()).contains("OutcomeUnknown", "may still apply");
        } else {
            assertThat(reply.text()).contains("ServiceUnavailable", "never will be");
            assertThat(Retrying.untilOk(PATIENCE, () -> client.get(key)).text()).isEqualTo("old");
        }
    }

    /** Whatever was said, sending again under the reply's id leaves exactly one line. */
    private static void checkInvocation(NodeClient client, int number, Response reply) {
        String id = reply.json().path("id").asText();
        if (reply.status() == 503) {
            Retrying.untilOk(PATIENCE, () -> client.list("box", ""));
            assertThat(client.find(id).status()).isEqualTo(404);
        }
        InvocationReply resent =
                Retrying.untilEnded(PATIENCE, () -> client.invokeAs(id, "append", ARGUMENTS.formatted(number)));
        assertThat(resent.succeeded()).as("%s", resent).isTrue();
        assertThat(client.get("box/log-" + number).text()).isEqualTo("x\n");
    }
}
