package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.simulation.ScriptedWorkflow.Line;
import dev.driftwood.invocation.wire.Allowance;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.StepSender;
import dev.driftwood.invocation.workflow.Steps;
import dev.driftwood.invocation.workflow.WorkflowDispatcher;
import dev.driftwood.invocation.workflow.WorkflowMachine;
import dev.driftwood.invocation.workflow.Workflows;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Workflows that are started twice, cancelled and retried while nodes crash, messages are lost, shards split and dispatchers have rivals. */
final class WorkflowStorm extends Simulation {
    private static final int NODES = 3;
    private static final int WORKFLOWS = 4;
    private static final Duration STORM = Duration.ofSeconds(20);
    private static final Duration END_OF_TIME = Duration.ofMinutes(10);

    /** Longer than any message is on its way. */
    private static final Duration RETENTION = Duration.ofSeconds(90);

    private static final Code CODE = Code.newBuilder()
            .setHash("module")
            .setLimits(Allowance.newBuilder().setCpuMillis(10_000).setEffects(1000))
            .build();

    private final Map<SimulatedNode, WorkflowDispatcher> dispatchers = new HashMap<>();
    private final Map<String, WorkflowReport> lastSeen = new TreeMap<>();
    private final List<String> ids =
            IntStream.range(0, WORKFLOWS).mapToObj(number -> "w" + number).toList();
    private final WorkflowMachine machine = new WorkflowMachine();
    private final Workflows workflows = new Workflows(new Homes(), wallClock(), time);

    WorkflowStorm(long seed) {
        super(seed, Workload.HELD_BACK, Sabotage.NONE, NODES, NODES);
    }

    @Override
    List<Entry> run() {
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        for (String id : ids) {
            inTheStorm(2, () -> onAnyNode(node -> send(node, start(id))));
            inTheStorm(
                    random.nextInt(4) == 0 ? 1 : 0,
                    () -> onAnyNode(_ -> workflows.find(id).ifPresent(workflows::cancel)));
            inTheStorm(3, () -> onAnyNode(_ -> workflows.find(id).ifPresent(workflows::retry)));
        }
        // A workflow outlasts its steps' records, so those must not be what stops a late send.
        inTheStorm(1, homes::expireAll);
        network.loseCalls(random.nextDouble(0.2));
        time.after(STORM, () -> network.loseCalls(0));
        inTheStorm(random.nextInt(12), this::strike);
        tick();
        time.run(END_OF_TIME);
        return check();
    }

    @Override
    void compute(SimulatedNode node) {
        if (time.nanos() < STORM.toNanos() && random.nextInt(40) == 0) {
            restart(Arrays.asList(nodes).indexOf(node));
        }
        time.sleep(network.upTo(Duration.ofMillis(100)));
    }

    @Override
    boolean looksDown(ShardId shard) {
        return network.isUp(shard) == network.loses();
    }

    private void inTheStorm(int times, Runnable event) {
        IntStream.range(0, times).forEach(_ -> time.after(network.upTo(STORM), event));
    }

    private void onAnyNode(Consumer<SimulatedNode> work) {
        SimulatedNode node = anyNode();
        node.useStore(_ -> work.accept(node));
    }

    private void strike() {
        int node = random.nextInt(NODES);
        ShardId shard = network.shards().get(random.nextInt(network.shards().size()));
        switch (random.nextInt(4)) {
            case 0 -> restart(node);
            case 1 ->
                nodes[node].life.pausedUntil =
                        time.nanos() + network.upTo(STORM).toNanos();
            case 2 -> network.takeDown(shard, network.upTo(STORM.multipliedBy(2)));
            default -> tables.split(shard, network.split(shard));
        }
    }

    private Request start(String id) {
        WorkflowStep step = Steps.startOf(id);
        return Request.newBuilder()
                .setId(Steps.idOf(step))
                .setCode(CODE)
                .setArguments(id)
                .setStep(step)
                .build();
    }

    private StepSender.Result send(SimulatedNode node, Request step) {
        Request request = step.toBuilder()
                .setSeed(random.nextLong())
                .setTimeMillis(wallClock().millis())
                .build();
        try {
            return node.submit(request, time.nanos()).isPresent()
                    ? new StepSender.Accepted()
                    : new StepSender.Deferred(false);
        } catch (HomeUnreachable _) {
            return new StepSender.Deferred(false);
        }
    }

    /** Each node sees the shards a little late. In the storm it may lag far behind, and wrongly believe that it leads one. */
    private void tick() {
        tickNodes();
        List<SimulatedNode> awake = awakeNodes();
        for (SimulatedNode node : awake) {
            List<Replica> views = network.shards().stream()
                    .map(shard -> tables.snapshot(
                            shard,
                            (awake.get(shard.value() % awake.size()) == node && network.isUp(shard))
                                    || network.loses()))
                    .toList();
            views.forEach(node::review);
            time.after(network.loses() ? network.upTo(STORM) : network.latency(), () -> {
                if (node.isAwake()) {
                    dispatcherOf(node)
                            .review(views.stream().filter(Replica::isLeader).toList());
                }
            });
        }
        ids.forEach(id -> {
            WorkflowReport report = LedgerTable.parse(
                    WorkflowReport.parser(),
                    query(network.shardOf(InvocationIds.homeOf(id)), ByteString.copyFromUtf8(id)));
            if (report.hasWorkflow()) {
                lastSeen.put(id, report);
            }
        });
        if (time.nanos() < STORM.plus(RETENTION).toNanos() || rowsLeft() > 0) {
            time.after(TICK, this::tick);
        }
    }

    private long rowsLeft() {
        return network.shards().stream()
                .mapToLong(shard -> tables.read(shard, WorkflowMachine.ID, (table, _) -> table.size()))
                .sum();
    }

    private ByteString query(ShardId shard, ByteString query) {
        return tables.read(shard, WorkflowMachine.ID, (table, context) -> machine.query(query, table, context));
    }

    private WorkflowDispatcher dispatcherOf(SimulatedNode node) {
        return dispatchers.computeIfAbsent(
                node,
                _ -> new WorkflowDispatcher(
                        workflows,
                        step -> send(node, step),
                        this::delete,
                        RETENTION,
                        4,
                        task -> time.spawn(node.life, task)));
    }

    private void delete(ObjectName state) {
        Write.Builder write = WriteCommands.write(new Mutation.Delete(state, Condition.ALWAYS), Instant.EPOCH)
                .setTicket(Ticket.newBuilder().setNonce(random.nextLong()));
        var _ = port.propose(
                state.hash(),
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build(),
                network.patience());
    }

    /** The run is over only once every workflow has ended and has been forgotten. */
    private List<Entry> check() {
        Map<String, List<Line>> left = ScriptedWorkflow.LOGS.stream()
                .flatMap(log -> ShardTables.contentOf(tables.view(network.shardOf(KeyHash.of(log)))
                                .locate(Locate.newBuilder().setName(log).build()))
                        .lines())
                .map(Line::parse)
                .sorted(Comparator.comparingInt(Line::step))
                .collect(Collectors.groupingBy(Line::name, TreeMap::new, Collectors.toList()));
        lastSeen.forEach((id, report) -> {
            assertThat(report.getRoot().getSteps())
                    .as("%s counts its steps", id)
                    .isEqualTo(left.getOrDefault(id, List.of()).size());
            assertThat(hasSucceeded(id, left, report.getWorkflow().getIsCancelled()))
                    .as("the state of %s is true", id)
                    .isEqualTo(Workflows.stateOf(report) == Workflows.State.SUCCEEDED);
        });
        assertThat(left).as("no child runs that no committed step has called").isEmpty();
        Scan states = Scan.newBuilder()
                .setPrefix(ObjectName.SYSTEM_BUCKET + "/")
                .setLimit(1)
                .build();
        assertThat(network.shards())
                .as("no saved state is left")
                .allMatch(shard -> tables.view(shard).scan(states).getEntriesCount() == 0);
        return lastSeen.values().stream()
                .map(report -> Entry.newBuilder()
                        .setEnding(report.getRoot().getEnding())
                        .build())
                .toList();
    }

    /** Checks the member and its children, and takes their lines. */
    private static boolean hasSucceeded(String member, Map<String, List<Line>> left, boolean isCancelled) {
        List<Line> steps = Objects.requireNonNullElse(left.remove(member), List.of());
        assertThat(steps.stream().map(Line::step))
                .as("each step of %s writes once, and none is skipped", member)
                .containsExactlyElementsOf(
                        IntStream.range(0, steps.size()).boxed().toList());
        String results = "";
        boolean isOver = false;
        for (Line line : steps) {
            assertThat(isOver).as("%s follows the member's end", line).isFalse();
            assertThat(line.results())
                    .as("%s is told how its children ended", line)
                    .isEqualTo(results);
            assertThat(line.isCancelled() && !isCancelled)
                    .as("%s is cancelled for no reason", line)
                    .isFalse();
            isOver = line.ends() || line.isCancelled();
            results = IntStream.range(0, line.isCancelled() ? 0 : line.children())
                    .mapToObj(line::child)
                    .map(child -> hasSucceeded(child, left, isCancelled) ? child : "failed")
                    .collect(Collectors.joining(","));
        }
        return isOver && !steps.getLast().isCancelled();
    }

    private final class Homes implements GroupCalls {
        @Override
        public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
                throws NotApplied, OutcomeUnknown {
            return network.change(
                    to,
                    deadline,
                    () -> tables.inOneEntry(
                            network.shardOf(to), (homes, context) -> machine.apply(command, homes, context)));
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline)
                throws NotApplied {
            return network.ask(to, deadline, () -> WorkflowStorm.this.query(network.shardOf(to), query));
        }
    }
}
