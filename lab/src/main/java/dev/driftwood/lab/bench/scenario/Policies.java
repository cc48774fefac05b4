package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;

/**
 * Placement rules are compared on one warm cluster, switched while it runs. A restart would cost minutes, and would
 * compile the codecs differently each time.
 */
final class Policies {
    static final String SHIP = "ship";
    static final String PULL = "pull";
    static final String ROUTE = "route";

    private Policies() {}

    static void use(BenchmarkCluster rig, String policy) {
        Parallel.forEach(
                rig.nodes(),
                node -> node.send("PUT", "/v1/node/placement", BodyPublishers.ofString(policy))
                        .orThrow());
    }

    /** The nodes that hold nothing, so that every call to them needs a decision. All nodes if there are none. */
    static List<DriftwoodClient> awayFromTheData(BenchmarkCluster rig) {
        List<LabNode> compute = rig.lab().nodes(Role.COMPUTE);
        return compute.isEmpty()
                ? rig.nodes()
                : compute.stream().map(LabNode::client).toList();
    }
}
