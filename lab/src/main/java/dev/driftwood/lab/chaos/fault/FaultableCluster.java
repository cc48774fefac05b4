package dev.driftwood.lab.chaos.fault;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.workload.Clients;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.LoopDisk;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The cluster as the faults see it: which nodes are in service, which are down on purpose, and what was done when. */
public final class FaultableCluster implements AutoCloseable {
    /** What the campaign sets {@code cluster.lost_after} to. */
    public static final Duration LOST_AFTER = Duration.ofSeconds(30);

    /** Far longer than the other faults of a round, and than any repair of a campaign's little data. */
    private static final Duration RECOVERY = Duration.ofSeconds(150);

    /** The map takes a moment to hear of a loss, so one good report is not enough. */
    private static final Duration STEADY = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration QUESTION_WAIT = Duration.ofSeconds(1);

    private static final Pattern NO_WANTED_FILES = Pattern.compile("(?m)^driftwood_store_wanted_files\\S* 0(\\.0)?$");

    /** A node logs an error only for a bug of its own, or for data that it has lost. */
    private static final Pattern BUG = Pattern.compile("OutOfMemoryError|^\\S+ ERROR ");

    final LocalCluster cluster;
    private final Clients clients;
    private final LineFile<Event> history;
    private final LineFile<Fault> faults;
    private final Consumer<String> progress;
    private final boolean hasDisks;
    private final Map<LabNode, LoopDisk> disks = new ConcurrentHashMap<>();
    private final List<LabNode> inService = new CopyOnWriteArrayList<>();
    private final List<LabNode> impaired = new CopyOnWriteArrayList<>();
    private final Map<LabNode, Long> startTimes = new ConcurrentHashMap<>();
    private final Map<LabNode, Path> firstCopies = new ConcurrentHashMap<>();
    private final Set<LabNode> mustRun = ConcurrentHashMap.newKeySet();

    /** The cluster did not recover, so further faults would destroy more than the promises allow. */
    static final class Stuck extends CommandException {
        Stuck(String message) {
            super(message);
        }
    }

    public FaultableCluster(
            LocalCluster cluster,
            boolean hasDisks,
            Clients clients,
            LineFile<Event> history,
            LineFile<Fault> faults,
            Consumer<String> progress) {
        this.cluster = cluster;
        this.hasDisks = hasDisks;
        this.clients = clients;
        this.history = history;
        this.faults = faults;
        this.progress = progress;
    }

    public static boolean mayHaveDisks() {
        return LoopDisk.areAvailable();
    }

    /** Starts the cluster, each node on a disk of its own if it has those. */
    public void open() {
        cluster.nodes().forEach(this::enlist);
        cluster.start();
        mustRun.addAll(inService);
    }

    /** Returns once every node is ready and every shard whole, or once it is on record that they were not. */
    public void recover() {
        try {
            cluster.heal();
            inService.forEach(this::showToClients);
            inService.forEach(node -> {
                node.resume();
                start(node);
            });
            inService.forEach(this::awaitReady);
            awaitSettled();
            inService.forEach(node -> await(node.name(), "fetch the files that it lacks", () -> lacksNothing(node)));
        } catch (Stuck e) {
            progress.accept(String.valueOf(e.getMessage()));
        }
    }

    /** Ends every node, and puts on record what their logs and their replicas show. */
    public void inspect() {
        supervise();
        List<LabNode> survivors = nodes();
        Map<LabNode, String> logs = cluster.nodes().stream().collect(toMap(node -> node, LabNode::log));
        mustRun.clear();
        cluster.killAll();
        logs.forEach((node, log) -> log.lines()
                .filter(BUG.asPredicate())
                .findFirst()
                .ifPresent(line -> history.add(new Event.Incident(Span.now(), node.name(), "logged: " + line))));
        ReplicaFiles.of(survivors).forEach(history::add);
    }

    /** Puts each node that died by itself on record, and starts it again as a supervisor would. */
    public synchronized void supervise() {
        for (LabNode node : mustRun) {
            if (!node.isRunning()) {
                history.add(new Event.Incident(Span.now(), node.name(), "died by itself; see " + node.logFile()));
                progress.accept(node + " died by itself");
                node.start();
            }
        }
    }

    @Override
    public void close() {
        mustRun.clear();
        cluster.killAll();
        firstCopies.values().forEach(Folders::delete);
        disks.values().forEach(LoopDisk::close);
    }

    boolean hasDisks() {
        return hasDisks;
    }

    LoopDisk diskOf(LabNode node) {
        return Objects.requireNonNull(disks.get(node));
    }

    List<LabNode> nodes() {
        return List.copyOf(inService);
    }

    /** Copies each storage node's disk as it is now. */
    void keepCopies() {
        cluster.nodes(Role.STORAGE).forEach(node -> firstCopies.put(node, node.copyData()));
    }

    Map<LabNode, Path> firstCopies() {
        return firstCopies;
    }

    void enlist(LabNode node) {
        if (hasDisks) {
            disks.put(node, new LoopDisk(node.dataDir()));
        }
        inService.add(node);
        showToClients(node);
    }

    void retire(LabNode node) {
        hideFromClients(node);
        inService.remove(node);
        excuse(node);
        during("leave", List.of(node), node::stop);
    }

    /** Until its next {@link #start}, the node may be down. */
    synchronized void excuse(LabNode node) {
        mustRun.remove(node);
    }

    void kill(LabNode node) {
        excuse(node);
        node.kill();
    }

    synchronized void start(LabNode node) {
        if (!node.isRunning()) {
            startTimes.put(node, Span.now());
        }
        node.start();
        mustRun.add(node);
    }

    /** Makes a fault and undoes it, and returns once its victims are ready again. */
    void impair(String kind, List<LabNode> victims, Runnable fault) {
        Deadline mayBeLost = Deadline.after(LOST_AFTER);
        var mustSettle = new AtomicBoolean();
        Runnable timed = () -> {
            fault.run();
            mustSettle.set(mayBeLost.hasPassed());
        };
        logging(kind, victims, timed, undone -> awaitReturn(victims, undone));
        if (mustSettle.get()) {
            awaitSettled();
        }
    }

    /** The same, for a fault that destroys replicas. It returns once they have been made again. */
    void destroy(String kind, LabNode victim, Runnable fault) {
        logging(kind, List.of(victim), fault, undone -> {
            Fault returned = awaitReturn(List.of(victim), undone);
            awaitSettled();
            return returned.withRepair(Span.now());
        });
    }

    /** Logs a fault as lasting for just as long as this action. */
    void during(String kind, List<LabNode> victims, Runnable action) {
        logging(kind, victims, action, UnaryOperator.identity());
    }

    /** The same, for a fault under a load that the surviving nodes have the CPU for. */
    void sustaining(String kind, List<LabNode> victims, Runnable action) {
        logging(kind, victims, action, Fault::asSustained);
    }

    private void logging(String kind, List<LabNode> victims, Runnable action, UnaryOperator<Fault> aftermath) {
        progress.accept(kind + " " + victims);
        List<String> names = victims.stream().map(LabNode::name).toList();
        long start = Span.now();
        impaired.addAll(victims);
        Fault fault = null;
        try {
            action.run();
            fault = Fault.during(new Span(start, Span.now()), kind, names);
            fault = aftermath.apply(fault);
        } finally {
            victims.forEach(impaired::remove);
            faults.add(fault != null ? fault : Fault.during(new Span(start, Span.now()), kind, names));
        }
    }

    private Fault awaitReturn(List<LabNode> victims, Fault undone) {
        boolean restarted = victims.stream()
                .anyMatch(node ->
                        startTimes.getOrDefault(node, 0L) >= undone.span().start());
        victims.forEach(node -> await(node.name(), "open its port", () -> takesConnections(node)));
        long listening = Span.now();
        victims.forEach(this::awaitReady);
        return restarted ? undone.withRestart(listening, Span.now()) : undone;
    }

    private static boolean takesConnections(LabNode node) {
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(node.url().getHost(), node.url().getPort()), (int) QUESTION_WAIT.toMillis());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    List<LabNode> unimpaired() {
        return inService.stream().filter(node -> !impaired.contains(node)).toList();
    }

    /** A disk cannot be unmounted while a file on it is open. */
    <T> T whileMounted(LabNode node, Supplier<T> reading) {
        return hasDisks ? diskOf(node).whileMounted(reading) : reading.get();
    }

    void hideFromClients(LabNode node) {
        clients.remove(node.name());
    }

    void showToClients(LabNode node) {
        clients.add(
                new Event.Node(node.name(), node.role().name().toLowerCase(Locale.ROOT), node.rack()), node.client());
    }

    /** False if any of these nodes has been declared lost. Only the other nodes can know. */
    boolean hasAsMembers(List<LabNode> nodes) {
        List<String> members = unimpaired().stream()
                .map(node -> ask(node, FaultableCluster::statusAt))
                .filter(Objects::nonNull)
                .limit(1)
                .flatMap(status -> status.path("nodes").valueStream())
                .filter(member -> !member.path("state").asText().equals("lost"))
                .map(member -> member.path("name").asText())
                .toList();
        return nodes.stream().map(LabNode::name).allMatch(members::contains);
    }

    void record(Event event) {
        history.add(event);
    }

    void note(String news) {
        progress.accept(news);
    }

    void awaitReady(LabNode node) {
        await(node.name(), "become ready", node.client()::isReady);
    }

    void awaitSettled() {
        await("the cluster", "settle", () -> {
            Deadline steady = Deadline.after(STEADY);
            while (inService.stream().allMatch(FaultableCluster::saysSettled)) {
                if (!steady.pause(POLL)) {
                    return true;
                }
            }
            return false;
        });
    }

    void await(String who, String what, BooleanSupplier condition) {
        Deadline deadline = Deadline.after(RECOVERY);
        while (!condition.getAsBoolean()) {
            if (!deadline.pause(POLL)) {
                String failure = "did not %s within %d s. The cluster's status: %s"
                        .formatted(what, RECOVERY.toSeconds(), status().orElse(null));
                history.add(new Event.Incident(Span.now(), who, failure));
                throw new Stuck(who + " " + failure);
            }
        }
    }

    Optional<JsonNode> status() {
        return ask(FaultableCluster::statusAt);
    }

    /** The answer of any node that gives one promptly. */
    <T> Optional<T> ask(Function<NodeClient, T> question) {
        var nodes = new ArrayList<>(inService);
        Collections.shuffle(nodes);
        return nodes.stream()
                .map(node -> ask(node, question))
                .filter(Objects::nonNull)
                .findFirst();
    }

    private static <T> @Nullable T ask(LabNode node, Function<NodeClient, T> question) {
        try {
            return question.apply(node.client().withTimeout(QUESTION_WAIT));
        } catch (CommandException | RequestException _) {
            return null;
        }
    }

    private static boolean saysSettled(LabNode node) {
        return Boolean.TRUE.equals(
                ask(node, client -> statusAt(client).path("settled").asBoolean()));
    }

    private static boolean lacksNothing(LabNode node) {
        String metrics = ask(node, client -> client.send("GET", "/metrics").text());
        return node.role() == Role.COMPUTE
                || (metrics != null && NO_WANTED_FILES.matcher(metrics).find());
    }

    private static JsonNode statusAt(NodeClient client) {
        return client.send("GET", "/v1/cluster").orThrow().json();
    }
}
