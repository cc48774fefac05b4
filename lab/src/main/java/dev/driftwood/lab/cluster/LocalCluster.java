package dev.driftwood.lab.cluster;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.host.ControlGroup;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.network.Firewall;
import dev.driftwood.lab.network.Firewall.Flow;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.lab.network.Racks;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this host, one process a node. Any thread may use it, and so may other processes.
 *
 * {@snippet :
 * try (var cluster = LocalCluster.create(dir, ClusterSpec.of(3, 1)).start()) {
 *     cluster.node("s0").kill();
 *     cluster.cut(Cut.isolate("s1").butKeep("s2"));
 *     cluster.node("c0").client().get("photos/cat.jpg");
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
    private final LabFolder folder;
    private final Map<Member, LabNode> nodes = new ConcurrentHashMap<>();
    private @Nullable OrphanedLabReaper janitor;

    private LocalCluster(Path dir) {
        this.folder = new LabFolder(dir.toAbsolutePath().normalize());
    }

    /** Lays out a cluster that ends when it is closed or this JVM dies. No node runs until {@link #start}. */
    public static LocalCluster create(Path dir, ClusterSpec spec) {
        var cluster = new LocalCluster(Folders.create(dir));
        cluster.janitor = OrphanedLabReaper.watch(cluster.dir());
        try {
            return cluster.layOut(spec);
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Like {@link #create}, but the cluster outlives this JVM. Nodes that already run as specified are left alone. */
    public static LocalCluster createDetached(Path dir, ClusterSpec spec) {
        return new LocalCluster(Folders.create(dir)).layOut(spec);
    }

    /** The cluster that was laid out in {@code dir}, running or not. */
    public static LocalCluster open(Path dir) {
        var cluster = new LocalCluster(dir);
        cluster.folder.read();
        return cluster;
    }

    public static boolean existsIn(Path dir) {
        return new LabFolder(dir).holdsLab();
    }

    public Path dir() {
        return folder.root();
    }

    public ClusterSpec spec() {
        return folder.read().spec();
    }

    /** What cluster.json would say now. */
    public ClusterFile describe() {
        return folder.describe();
    }

    /** Every node, running or not, in the order in which they were added. */
    public List<LabNode> nodes() {
        LabRecord lab = folder.read();
        return lab.members().stream()
                .map(member -> nodes.computeIfAbsent(member, _ -> new LabNode(folder, lab, member)))
                .toList();
    }

    public List<LabNode> nodes(Role role) {
        return nodes().stream().filter(node -> node.role() == role).toList();
    }

    public LabNode node(String name) {
        return nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new CommandException("there is no node named " + name + "; the nodes are " + nodes()));
    }

    /** A client of the first node that is running and not paused. */
    public NodeClient client() {
        return awake().getFirst();
    }

    /** The cores that any node may run on. */
    public Cores nodeCores() {
        LabRecord lab = folder.read();
        return lab.spec().cores() == null ? lab.cores() : lab.cores().without(spareCores());
    }

    /** The cores that no node is pinned to, for whatever makes the load. */
    public Cores spareCores() {
        LabRecord lab = folder.read();
        Integer each = lab.spec().cores();
        return each == null
                ? lab.cores()
                : lab.cores().without(lab.cores().share(0, each * lab.members().size()));
    }

    /**
     * Starts every node that is down, and returns once all are ready. Only a folder's first start founds a cluster, so
     * nodes whose data is missing at a later one wait for it.
     */
    public LocalCluster start() {
        folder.change(() -> nodes().forEach(LabNode::start));
        if (Files.exists(folder.unfoundedMark())) {
            Parallel.forEach(nodes(), LabNode::awaitListening);
            nodes().getFirst().foundCluster();
            Folders.delete(folder.unfoundedMark());
        }
        Parallel.forEach(nodes(), LabNode::awaitReady);
        return this;
    }

    /** Deploys every module in {@code build/functions}, or only those that are named. */
    public LocalCluster deployShippedFunctions(String... only) {
        SortedMap<String, Path> modules = Checkout.shippedFunctions();
        if (only.length > 0) {
            modules.keySet().retainAll(List.of(only));
        }
        if (modules.size() < Math.max(1, only.length)) {
            throw new CommandException("some functions are not built; ./driftwood up builds them");
        }
        Precompilation.run(spec(), modules.values());
        new ClusterPopulator(awake()).deploy(modules);
        return this;
    }

    /** For a caller that will deploy the shipped functions itself, so that the nodes find them compiled. */
    public LocalCluster precompileShippedFunctions() {
        Precompilation.run(spec(), Checkout.shippedFunctions().values());
        return this;
    }

    /** So that even the first script is deployed in seconds. The runtime for pictures is left until a script needs it. */
    public LocalCluster precompileScriptRuntime() {
        Precompilation.run(spec(), List.of(Checkout.root().resolve("build/sdk/javascript.wasm")));
        return this;
    }

    /** Adds a node in the next rack in turn. It is not started. */
    public LabNode addNode(Role role) {
        return addNode(lab -> lab.withNode(role));
    }

    public LabNode addNode(Role role, String rack) {
        return addNode(lab -> lab.withNode(role, rack));
    }

    /** Adds an empty rack, and returns its name. */
    public String addRack() {
        folder.change(() -> {
            ClusterSpec spec = folder.update(
                            lab -> lab.withSpec(lab.spec().withRacks(lab.spec().racks() + 1), lab.cores()))
                    .spec();
            if (spec.uplink() != null) {
                racks().addRack(spec.rackNames().getLast(), spec.uplink());
            }
        });
        return spec().rackNames().getLast();
    }

    /** SIGKILL for every node at the same moment. */
    public void killAll() {
        folder.change(() -> Parallel.forEach(processes(), HostProcess::kill));
    }

    /** Kills every node and deletes all data on purpose, so the next {@link #start} founds a new cluster. The logs stay. */
    public void discard() {
        killAll();
        nodes().forEach(LabNode::wipe);
        nodes().forEach(LabNode::deleteFoundingMark);
        Folders.replace(folder.unfoundedMark(), "");
    }

    /** Like {@link #killAll}, and every machine reboots. */
    public void powerOffAll() {
        killAll();
        nodes().forEach(LabNode::powerOff);
    }

    /** Adds a cut to those in force. Needs root. */
    public void cut(NetworkCut cut) {
        HostPrivileges.requireOverNetwork("cutting the network");
        folder.change(() -> {
            if (cut.flows(folder.read().members()).isEmpty()) {
                throw new CommandException("that cut would separate no two nodes");
            }
            enforceCuts(folder.update(lab -> lab.withCut(cut)));
        });
    }

    /** Ends all cuts. */
    public void heal() {
        folder.change(() -> {
            if (!folder.read().cuts().isEmpty()) {
                enforceCuts(folder.read().withoutCuts());
                folder.update(LabRecord::withoutCuts);
            }
        });
    }

    public void setUplink(LinkRate rate) {
        folder.change(() -> {
            racks().shape(spec().rackNames(), rate);
            folder.update(lab -> lab.withSpec(lab.spec().withUplink(rate), lab.cores()));
        });
    }

    /** The kernel's counters for each rack's uplink. */
    public SortedMap<String, Racks.UplinkBytes> uplinkBytes() {
        return racks().uplinkBytes();
    }

    public long bytesBetweenNodes() {
        return racks().bytesBetweenNodes();
    }

    /** Stops every node in good order, and removes the lab's namespaces, rules and limits. The data stays. */
    public void down() {
        folder.change(() -> {
            Parallel.forEach(processes(), process -> process.terminate(LabNode.STOP_GRACE));
            nodes().forEach(LabNode::forgetBoot);
            heal();
            LabRecord lab = folder.read();
            new Racks(lab.block()).remove();
            lab.controlGroups().forEach(ControlGroup::remove);
            folder.update(LabRecord::withoutControlGroups);
        });
    }

    /** Like {@link #down}, but kills the nodes. */
    @Override
    public void close() {
        boolean interrupted = Thread.interrupted();
        if (folder.holdsLab()) {
            killAll();
            down();
        }
        if (janitor != null) {
            janitor.dismiss();
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private LocalCluster layOut(ClusterSpec spec) {
        if (spec.uplink() != null) {
            HostPrivileges.requireOverNetwork("--uplink");
        }
        folder.change(() -> {
            LabRecord earlier = folder.holdsLab() ? folder.read() : LabRecord.found(spec);
            requireRoomFor(earlier, spec);
            NodeLaunch.checkSettings(folder, earlier.withSpec(spec, earlier.cores()));
            if (!folder.holdsLab()) {
                Folders.replace(folder.unfoundedMark(), "");
            }
            folder.write(earlier);
            if (earlier.spec().canGrowInto(spec) && !processes().isEmpty()) {
                folder.update(lab -> lab.withSpec(spec, lab.cores()));
                heal();
                processes().forEach(HostProcess::resume);
            } else {
                down();
                buildNetwork(folder.update(lab -> lab.withSpec(spec, Cores.allowed())));
            }
            for (Role role : Role.values()) {
                while (folder.read().count(role) < spec.count(role)) {
                    addNode(role);
                }
            }
        });
        return this;
    }

    private void requireRoomFor(LabRecord earlier, ClusterSpec spec) {
        int storage = earlier.count(Role.STORAGE);
        int compute = earlier.count(Role.COMPUTE);
        int racks = earlier.spec().racks();
        if (spec.storage() < storage || spec.compute() < compute || spec.racks() < racks) {
            throw new CommandException(("%s holds %d storage and %d compute nodes in %d racks, and their data is kept."
                            + " Ask for at least as many, or use a new --dir.")
                    .formatted(dir(), storage, compute, racks));
        }
    }

    private void buildNetwork(LabRecord lab) {
        if (lab.spec().uplink() != null) {
            var racks = new Racks(lab.block());
            racks.build(lab.spec().rackNames(), lab.spec().uplink());
            lab.members().forEach(member -> racks.plugIn(member.number(), member.rack()));
        }
    }

    private LabNode addNode(UnaryOperator<LabRecord> addition) {
        var added = new ArrayList<Member>();
        folder.change(() -> {
            LabRecord lab = folder.update(addition);
            Member member = lab.members().getLast();
            if (lab.spec().uplink() != null) {
                racks().plugIn(member.number(), member.rack());
            }
            if (!lab.cuts().isEmpty()) {
                enforceCuts(lab);
            }
            added.add(member);
        });
        return node(added.getFirst().name());
    }

    private List<NodeClient> awake() {
        List<NodeClient> awake = nodes().stream()
                .filter(node ->
                        node.process().filter(process -> !process.paused()).isPresent())
                .map(LabNode::client)
                .toList();
        if (awake.isEmpty()) {
            throw new CommandException("no node is running");
        }
        return awake;
    }

    private List<HostProcess> processes() {
        return nodes().stream().map(LabNode::process).flatMap(Optional::stream).toList();
    }

    private Racks racks() {
        var racks = new Racks(folder.read().block());
        if (!racks.exist()) {
            throw new CommandException("this cluster has no uplinks; start it with: ./driftwood up --uplink RATE");
        }
        return racks;
    }

    private static void enforceCuts(LabRecord lab) {
        var flows = new HashSet<Flow>();
        lab.cuts().forEach(cut -> flows.addAll(cut.flows(lab.members())));
        new Firewall(lab.block()).drop(flows);
    }
}
