package dev.driftwood.cli.cluster;

import dev.driftwood.cli.DirOption;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.CommandException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "lab",
        header = "Break the cluster on this host, and mend it.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood lab kill s1 && rm -r .driftwood/s1/data && ./driftwood lab start s1",
            "  ./driftwood lab cut s1 --except s0",
            "  ./driftwood lab uplink 100mbit"
        })
public final class LabCommand {
    /** The nodes that a command is aimed at. */
    static final class Targets {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "As cluster.json names it: s0, s1, c0.")
        List<String> names;

        @Mixin
        DirOption dir;

        List<LabNode> nodes() {
            LocalCluster cluster = LocalCluster.open(dir.path());
            return names.stream().map(cluster::node).toList();
        }

        List<LabNode> runningNodes() {
            List<LabNode> nodes = nodes();
            for (LabNode node : nodes) {
                if (!node.isRunning()) {
                    throw new CommandException(node + " is not running; start it with: ./driftwood lab start " + node);
                }
            }
            return nodes;
        }
    }

    static final class CutOptions {
        @Parameters(paramLabel = "NODE|RACK", arity = "1..*", description = "Who is cut off. These keep one another.")
        List<String> side;

        @Option(names = "--from", paramLabel = "NAME", split = ",", description = "Only from these nodes or racks.")
        List<String> from = new ArrayList<>();

        @Option(names = "--except", paramLabel = "NAME", split = ",", description = "From everyone but these.")
        List<String> except = new ArrayList<>();

        @Option(names = "--one-way", paramLabel = "outbound|inbound", description = "Lose only these packets.")
        NetworkCut.Direction direction = NetworkCut.Direction.BOTH;
    }

    @Command(header = "SIGKILL a node.")
    void kill(@Mixin Targets targets) {
        targets.nodes().forEach(LabNode::kill);
    }

    @Command(
            header = "Start a node on whatever its data folder now holds.",
            description = "Returns once it listens. It may not be ready yet: that can take other nodes.")
    void start(@Mixin Targets targets) {
        List<LabNode> nodes = targets.nodes();
        nodes.forEach(LabNode::start);
        nodes.forEach(LabNode::awaitListening);
    }

    @Command(header = "SIGSTOP a node.")
    void pause(@Mixin Targets targets) {
        targets.runningNodes().forEach(LabNode::pause);
    }

    @Command(header = "SIGCONT a node.")
    void resume(@Mixin Targets targets) {
        targets.runningNodes().forEach(LabNode::resume);
    }

    @Command(
            header = "Cut a node or a rack off from the others. Needs root.",
            description = "Packets are dropped silently. Clients still reach every node. Cuts add up until healed.")
    void cut(@Mixin CutOptions cut, @Mixin DirOption dir) {
        LocalCluster.open(dir.path()).cut(new NetworkCut(cut.side, cut.from, cut.except, cut.direction));
    }

    @Command(header = "End all cuts.")
    void heal(@Mixin DirOption dir) {
        LocalCluster.open(dir.path()).heal();
    }

    @Command(header = "Change the rack uplinks of a cluster that was started with --uplink.")
    void uplink(@Parameters(paramLabel = "RATE", description = "As in 100mbit.") LinkRate rate, @Mixin DirOption dir) {
        LocalCluster.open(dir.path()).setUplink(rate);
    }

    @Command(header = "Show the bytes that the kernel has counted on each rack's uplink.")
    void links(@Mixin Output output, @Mixin DirOption dir) {
        var counts = LocalCluster.open(dir.path()).uplinkBytes();

        var table = new Table("RACK", "SENT", "RECEIVED");
        counts.forEach((rack, bytes) -> table.add(rack, bytes.sent(), bytes.received()));
        output.print(counts, table::print);
    }

    @Command(
            header = "Slow a node's disk, or restore it. Needs root.",
            description = "Reads from the page cache, and writes that are never synced, are not slowed.")
    void disk(
            @Parameters(paramLabel = "NODE") String name,
            @Parameters(paramLabel = "SIZE|full", description = "Bytes a second each way, as in 5m.") String speed,
            @Mixin DirOption dir) {
        LabNode node = LocalCluster.open(dir.path()).node(name);
        if (speed.equals("full")) {
            node.restoreDiskSpeed();
        } else {
            node.slowDisk(ByteSize.parse(speed));
        }
    }
}
