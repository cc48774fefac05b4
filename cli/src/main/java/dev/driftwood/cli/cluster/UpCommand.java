package dev.driftwood.cli.cluster;

import dev.driftwood.cli.DirOption;
import dev.driftwood.cli.Table;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "up",
        header = "Start a cluster on this host.",
        description = {
            "Starts one process a node, deploys the shipped functions, and returns once the cluster serves. The nodes"
                    + " run until ./driftwood down. Their addresses and keys are in D/cluster.json.",
            "",
            "A folder that held a cluster keeps its nodes and its data. A new one gets 3 storage nodes, and 1 compute"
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
            cluster.precompileScriptRuntime().deployShippedFunctions();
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
