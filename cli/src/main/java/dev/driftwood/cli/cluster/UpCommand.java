package dev.driftwood.cli.cluster;

import dev.driftwood.cli.DirOption;
import dev.driftwood.cli.Table;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "up",
        header = "Start a cluster on this host.",
        description = {
            "Starts one process a node, deploys the shipped functions, and returns once the cluster serves. The nodes"
                    + " run until ./driftwood down. Their addresses and keys are in D/cluster.json.",
            "",
            "A folder that held a cluster keeps its nodes, data and functions. A new one gets 3 storage nodes, and 1 compute"
                    + " node unless --storage is given.",
            ""
        },
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  ./driftwood up",
            "  sudo ./driftwood up --storage 10 --compute 2 --racks 6 --cores 2 --memory 3g --uplink 250mbit"
        })
public final class UpCommand implements Runnable {
    private static final int USUAL_STORAGE_NODES = 3;
    private static final Duration TIME_TO_SERVE = Duration.ofMinutes(1);

    @Mixin
    DirOption dir;

    @Mixin
    ClusterOptions options;

    @Override
    public void run() {
        LocalCluster cluster = LocalCluster.createDetached(dir.path(), options.over(usual()));
        boolean wasDown = cluster.nodes().stream().noneMatch(LabNode::isRunning);
        try {
            System.err.println("driftwood: starting " + cluster.nodes().size() + " nodes in " + cluster.dir());
            cluster.start();
            System.err.println("driftwood: deploying the shipped functions");
            deployShippedFunctions(cluster.precompileScriptRuntime().precompileShippedFunctions());
        } catch (CommandException | RequestException e) {
            if (wasDown) {
                cluster.close();
            }
            throw e;
        }
        var table = new Table("NODE", "ROLE", "RACK", "URL", "PID");
        for (ClusterFile.Node node : cluster.describe().nodes()) {
            table.add(node.name(), node.role(), node.rack(), node.url(), String.valueOf(node.pid()));
        }
        table.print();
        System.out.println("\nThe token and the S3 keys are in " + cluster.dir().resolve(ClusterFile.NAME));
    }

    private static void deployShippedFunctions(LocalCluster cluster) {
        var deployed = new HashMap<String, String>();
        Retrying.untilOk(TIME_TO_SERVE, () -> cluster.client().send("GET", "/v1/functions"))
                .json()
                .path("functions")
                .forEach(function -> deployed.put(
                        function.path("name").asText(), function.path("sha256").asText()));
        var shipped = ShippedFunctions.of(Checkout.shippedFunctions());
        List<String> due = shipped.toDeploy(ShippedFunctions.lastIn(cluster.dir()), deployed);
        if (!due.isEmpty()) {
            cluster.deployShippedFunctions(due.toArray(String[]::new));
        }
        shipped.saveIn(cluster.dir());
        shipped.sha256().forEach((name, hash) -> {
            if (!due.contains(name) && !deployed.getOrDefault(name, hash).equals(hash)) {
                System.err.println("driftwood: keeping the cluster's own " + name + ", which is not the shipped one");
            }
        });
    }

    private ClusterSpec usual() {
        if (!LocalCluster.existsIn(dir.path())) {
            return ClusterSpec.of(USUAL_STORAGE_NODES, options.countsNodes() ? 0 : 1);
        }
        LocalCluster earlier = LocalCluster.open(dir.path());
        return ClusterSpec.of(
                        earlier.nodes(Role.STORAGE).size(),
                        earlier.nodes(Role.COMPUTE).size())
                .withRacks(earlier.spec().racks());
    }
}
