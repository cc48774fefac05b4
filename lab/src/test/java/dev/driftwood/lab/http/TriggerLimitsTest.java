package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TriggerLimitsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int SENT_AT_ONCE = 64;

    @Test
    void aKeyGets32TriggersAndTheCluster256HoweverTheirRequestsRace() {
        NodeClient owner =
                LAB.start(ClusterSpec.of(3, 0)).deployShippedFunctions("sample").client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> owner.createBucket("inbox"));
        var grants = BodyPublishers.ofString("{\"read\": [\"inbox\"], \"invoke\": [\"sample\"]}");
        var tenant = new NodeClient(
                owner.url(),
                owner.send("POST", "/v1/keys", grants).json().path("token").asText());
        assertThat(put(tenant, "first")).isEqualTo(200);

        assertThat(statusesOfPuts(tenant, "tenant", 40)).isEqualTo(Map.of(200, 31L, 507, 9L));
        assertThat(statusesOfPuts(owner, "owner", 230)).isEqualTo(Map.of(200, 224L, 507, 6L));

        assertThat(put(tenant, "first")).as("replacing one needs no room").isEqualTo(200);
        tenant.send("DELETE", "/v1/triggers/first").orThrow();
        assertThat(put(tenant, "last")).isEqualTo(200);
    }

    private static Map<Integer, Long> statusesOfPuts(NodeClient caller, String name, int count) {
        return IntStream.range(0, count)
                .boxed()
                .gather(Gatherers.mapConcurrent(SENT_AT_ONCE, n -> put(caller, name + n)))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    /** Repeats a request whose reply asks for that, as a client would. */
    private static int put(NodeClient caller, String name) {
        var body = BodyPublishers.ofString("{\"prefix\": \"inbox/\", \"function\": \"sample\"}");
        int status;
        do {
            status = caller.send("PUT", "/v1/triggers/" + name, body).status();
        } while (status == 429 || status == 503);
        return status;
    }
}
