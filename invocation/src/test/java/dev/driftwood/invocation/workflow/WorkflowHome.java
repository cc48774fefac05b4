package dev.driftwood.invocation.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One shard with its dispatcher, in virtual time. Steps end at once, as the test's script says. */
final class WorkflowHome implements GroupCalls, Replica {
    static final Duration RETENTION = Duration.ofHours(1);
    static final Ending RETURNS = Ending.getDefaultInstance();
    static final Code CODE =
            Code.newBuilder().setFunction("f").setHash("module").build();

    final MemoryTable table = new MemoryTable();
    final WorkflowTable rows = new WorkflowTable(table.of(WorkflowMachine.ID));

    final List<Request> ran = new ArrayList<>();

    /** How far the wall clock of the shard's leader is wrong. */
    Duration skew = Duration.ZERO;

    /** How often the shard has been revived. */
    int revivals;

    /** Gives nothing for a step that cannot be sent. */
    Function<Request, Optional<Ending>> script = _ -> Optional.of(RETURNS);

    private final VirtualClock time = new VirtualClock(0);
    final Workflows workflows = new Workflows(this, this::wallTime, time);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final WorkflowDispatcher dispatcher =
            new WorkflowDispatcher(workflows, this::send, _ -> {}, RETENTION, 8, tasks::add);

    WorkflowSteps steps() {
        return new WorkflowSteps(table, context());
    }

    Instant wallTime() {
        return Instant.parse("2030-01-01T00:00:00Z").plusNanos(time.nanos()).plus(skew);
    }

    Request.Builder startOf(String id) {
        return Request.newBuilder()
                .setId(Steps.idOf(Steps.startOf(id)))
                .setCode(CODE)
                .setSeed(id.hashCode())
                .setTimeMillis(wallTime().toEpochMilli())
                .setStep(Steps.startOf(id));
    }

    void start(String id, Ending ending) {
        assertThat(run(startOf(id).build(), ending)).isTrue();
    }

    /** Returns whether it was accepted. */
    boolean run(Request step, Ending ending) {
        if (!steps().begin(step)) {
            return false;
        }
        ran.add(step);
        steps().ended(
                        Entry.newBuilder().setRequest(step).build(),
                        Entry.newBuilder().setRequest(step).setEnding(ending).build());
        return true;
    }

    private StepSender.Result send(Request step) {
        Optional<Ending> ending = script.apply(step);
        time.sleep(Duration.ofMillis(1));
        if (ending.isEmpty()) {
            return new StepSender.Deferred(false);
        }
        return run(step.toBuilder().setTimeMillis(wallTime().toEpochMilli()).build(), ending.get())
                ? new StepSender.Accepted()
                : new StepSender.Impossible(WorkflowLedger.WRITES_LOST);
    }

    void pass(Duration length) {
        for (Deadline end = Deadline.after(time, length), review = Deadline.after(time, Duration.ZERO);
                !end.hasPassed(); ) {
            if (review.hasPassed()) {
                dispatcher.review(List.of(this));
                review = Deadline.after(time, Duration.ofMillis(200));
            }
            Optional.ofNullable(tasks.poll())
                    .orElse(() -> time.sleep(Duration.ofMillis(200)))
                    .run();
        }
    }

    WorkflowReport report(String id) {
        return WorkflowMachine.reportOf(rows, id);
    }

    /** The code of its failure, or else its state. */
    String standing(String id) {
        WorkflowReport report = report(id);
        Ending ending = report.getRoot().getEnding();
        return !report.hasWorkflow()
                ? "FORGOTTEN"
                : ending.hasFault()
                        ? ending.getFault().getCode()
                        : Workflows.stateOf(report).name();
    }

    Ending sleeps(Duration length) {
        return Ending.newBuilder()
                .setWait(WorkflowWait.newBuilder()
                        .setUntilMillis(wallTime().plus(length).toEpochMilli())
                        .setSleepMillis(length.toMillis()))
                .build();
    }

    static Ending calls(int children) {
        return Ending.newBuilder()
                .setWait(WorkflowWait.newBuilder().addAllArguments(Collections.nCopies(children, "{}")))
                .build();
    }

    static Ending fails(String code, boolean isOfFunction) {
        return Ending.newBuilder()
                .setFault(Fault.newBuilder().setCode(code).setOfFunction(isOfFunction))
                .build();
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline) {
        return new WorkflowMachine().apply(command, table, context());
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline) {
        return read(id, (view, context) -> new WorkflowMachine().query(query, view, context));
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
        return reader.apply(table.of(machine), context());
    }

    @Override
    public ApplyContext context() {
        return new ApplyContext(
                group(), RecoveryEpoch.ofRevival(revivals).firstIndex() + 1, CommittedMembers.UNKNOWN, HashRange.ALL);
    }

    @Override
    public GroupId group() {
        return new ShardId(1);
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public long term() {
        return 0;
    }
}
