package dev.driftwood.lab.cluster;

import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.host.ControlGroup;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.node.config.BadConfiguration;
import dev.driftwood.node.config.NodeConfig;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** Turns a member of the lab into a configuration file and a running JVM. */
record NodeLaunch(LabFolder folder, LabRecord lab, Member member) {
    private static final String NODE_MAIN = "dev.driftwood.node.Main";
    private static final int FOUNDING_SEEDS = 3;
    /**
     * The child waits for a line before it becomes the node. By then its id is on disk and it is inside its limits,
     * and if the lab crashes first, it sees the end of its input and leaves.
     */
    private static final String GATE = "read -r go && exec \"$@\" </dev/null";

    void start(Map<String, String> settings, List<String> jvmOptions, List<ControlGroup> limits) {
        Folders.create(folder.dataDir(member));
        try {
            Folders.replace(folder.configFile(member), configuration(settings));
            Process child = new ProcessBuilder(command(jvmOptions).command())
                    .directory(Checkout.root().toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(folder.logFile(member).toFile()))
                    .start();
            try (var gate = child.getOutputStream()) {
                var process = HostProcess.of(child.pid());
                folder.recordProcess(member, process);
                limits.forEach(limit -> limit.admit(process));
                gate.write('\n');
            }
        } catch (IOException e) {
            throw new CommandException("cannot start " + member.name() + ": " + e.getMessage(), e);
        }
    }

    /** Refuses settings that a node would refuse, while nothing has been changed yet. */
    static void checkSettings(LabFolder folder, LabRecord lab) {
        Path trial = folder.root().resolve("trial.properties");
        LabRecord withOneNode = lab.members().isEmpty() ? lab.withNode(Role.STORAGE) : lab;
        try {
            Folders.replace(
                    trial,
                    new NodeLaunch(folder, withOneNode, withOneNode.members().getFirst()).configuration(Map.of()));
            NodeConfig.preview(trial);
        } catch (BadConfiguration | IOException e) {
            throw new CommandException(String.valueOf(e.getMessage()).replace(trial + ": ", ""), e);
        } finally {
            Folders.delete(trial);
        }
    }

    private ExternalCommand command(List<String> jvmOptions) {
        ClusterSpec spec = lab.spec();
        var options = new ArrayList<String>();
        options.add("-XX:ErrorFile=" + folder.home(member).resolve("hs_err_pid%p.log"));
        options.add("-XX:MaxRAM=" + memoryBytes());
        if (isCrowded()) {
            options.add("@" + Checkout.root().resolve("lab/crowded.options"));
            options.add("-XX:CompilerDirectivesFile=" + Checkout.root().resolve("lab/crowded.json"));
        }
        options.addAll(spec.jvmOptions());
        options.addAll(jvmOptions);
        ExternalCommand node = ChildJvm.command(
                options, NODE_MAIN, "--config", folder.configFile(member).toString());
        // A session of its own lets the node outlive the command, its terminal and a Ctrl-C.
        return lab.onMachineOf(member, node)
                .inside(ExternalCommand.of("sh", "-c", GATE, "sh"))
                .inside(ExternalCommand.of("setsid"));
    }

    /** A JVM sizes itself before it can read the node's settings. */
    private long memoryBytes() {
        try {
            return NodeConfig.preview(folder.configFile(member)).memory().totalBytes();
        } catch (BadConfiguration e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    private boolean isCrowded() {
        Integer each = lab.spec().cores();
        return each == null
                || each < 2
                || each * lab.members().size() > lab.cores().count();
    }

    private String configuration(Map<String, String> overrides) throws IOException {
        var founding = lab.founding();
        var settings = new Properties();
        settings.setProperty("name", member.name());
        settings.setProperty("role", member.role().label());
        settings.setProperty("rack", member.rack());
        settings.setProperty("data_dir", folder.dataDir(member).toString());
        settings.setProperty("peer.address", lab.block().peerAddress(member.number()));
        settings.setProperty("http.listen", lab.block().httpAddress(member.number()));
        settings.setProperty("cluster.seeds", seeds());
        settings.setProperty("cluster.secret", founding.secret());
        settings.setProperty("cluster.founding_nodes", Integer.toString(founding.storageNodes()));
        settings.setProperty("auth.token", founding.token());
        settings.setProperty("auth.access_key", founding.accessKey());
        settings.setProperty("auth.secret_key", founding.secretKey());
        if (lab.spec().memory() != null) {
            settings.setProperty("memory", lab.spec().memory().toString());
        }
        // A node that a test gives a small disk of its own still gets its even share of replicas.
        settings.setProperty("store.capacity", "1t");
        settings.putAll(lab.spec().settings());
        settings.putAll(overrides);
        settings.replaceAll((_, value) ->
                value.toString().replace(ClusterSpec.THIS_HOST, lab.block().hostAddress()));
        var text = new StringWriter();
        settings.store(text, "Written by the lab each time that it starts this node.");
        return text.toString();
    }

    /** Founders must agree on their seeds. A later node asks every storage node, since the founders may be gone. */
    private String seeds() {
        int founders = lab.founding().storageNodes();
        List<Member> storage = lab.members().stream()
                .filter(other -> other.role() == Role.STORAGE)
                .toList();
        boolean later = storage.size() > founders && member.number() >= founders;
        return storage.stream()
                .filter(other -> !(later && other.equals(member)))
                .limit(later ? storage.size() : Math.min(founders, FOUNDING_SEEDS))
                .map(other -> lab.block().peerAddress(other.number()))
                .collect(joining(","));
    }
}
