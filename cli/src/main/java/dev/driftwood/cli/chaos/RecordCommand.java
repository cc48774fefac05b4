package dev.driftwood.cli.chaos;

import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "record",
        header = "Record the load against a running cluster, whose faults are made by other means.",
        description = "It deploys functions, and writes to the bucket 'media' and to a new one. End the faults before"
                + " the load ends.")
final class RecordCommand implements Runnable {
    @Parameters(paramLabel = "CLUSTER.json", description = "The token, and each node's name, role, rack and url.")
    Path cluster;

    @Mixin
    LoadOptions load;

    @Override
    public void run() {
        ClusterFile nodes = Json.read(cluster, ClusterFile.class);
        Recording recording = load.recording();
        recording.against(nodes);
        System.out.println("Put faults.jsonl beside the history, and run: ./driftwood chaos check " + recording.dir());
    }
}
