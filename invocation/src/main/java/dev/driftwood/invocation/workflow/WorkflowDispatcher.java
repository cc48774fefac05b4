package dev.driftwood.invocation.workflow;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.WorkflowTable.MemberId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the steps that are due in the shards that this node leads, the earliest first, and forgets workflows that ended long ago. It
 * reads only the rows that are due, so those that wait cost it nothing. All its state is soft. Thread-safe.
 */
public final class WorkflowDispatcher {
    private static final Logger log = LoggerFactory.getLogger(WorkflowDispatcher.class);

    private static final int MAX_ROWS_SEARCHED = 4096;

    /** What has been tried is passed over for a while, so that it holds up nothing behind it. */
    private enum Progress {
        DONE(Duration.ofMillis(200)),
        /** Nothing is tried in its place before the next review, so a full node is offered few steps. */
        OVERLOADED(Duration.ofMillis(100)),
        BLOCKED(Duration.ofSeconds(2));

        private final Duration pause;

        Progress(Duration pause) {
            this.pause = pause;
        }
    }

    private record Chore(Object key, Supplier<Progress> work) {}

    private final Workflows workflows;
    private final StepSender sender;
    private final Consumer<ObjectName> deleter;
    private final Duration retention;
    private final int maxAtOnce;
    private final Executor tasks;
    private final Set<Object> inHand = new HashSet<>();
    private final Map<Object, Deadline> passedOver = new HashMap<>();
    private List<Replica> led = new ArrayList<>();

    /** @param retention how long a workflow is kept after its end */
    public WorkflowDispatcher(
            Workflows workflows,
            StepSender sender,
            Consumer<ObjectName> deleter,
            Duration retention,
            int maxAtOnce,
            Executor tasks) {
        this.workflows = workflows;
        this.sender = sender;
        this.deleter = deleter;
        this.retention = retention;
        this.maxAtOnce = maxAtOnce;
        this.tasks = tasks;
    }

    /** Call it a few times a second, with the shards that this node believes it leads. It never waits. */
    public synchronized void review(List<Replica> leading) {
        List<Replica> inTurn = new ArrayList<>(led);
        inTurn.retainAll(new HashSet<>(leading));
        leading.stream().filter(Predicate.not(new HashSet<>(inTurn)::contains)).forEach(inTurn::add);
        led = inTurn;
        passedOver.values().removeIf(Deadline::hasPassed);
        dispatchAll();
    }

    /** A shard that has filled the last place goes to the back. */
    private void dispatchAll() {
        for (int turns = led.size(); turns > 0 && inHand.size() < maxAtOnce; turns--) {
            led.add(led.removeFirst());
            dispatch(led.getLast());
        }
    }

    private void dispatch(Replica shard) {
        try {
            List<Chore> chores = shard.read(
                    WorkflowMachine.ID, (view, context) -> choresIn(new WorkflowTable(view), context.range(), shard));
            chores.forEach(chore -> inHand.add(chore.key()));
            chores.forEach(chore -> tasks.execute(() -> run(chore, shard)));
        } catch (NotApplied _) {
            // The replica has just closed.
        }
    }

    private List<Chore> choresIn(WorkflowTable rows, HashRange range, Replica shard) {
        long now = workflows.wallClock().millis();
        Predicate<MemberId> isOpen = id -> isFree(id) && range.contains(InvocationIds.homeOf(id.workflow()));
        List<Chore> chores = new ArrayList<>();
        if (rows.hasStrays()) {

            Stream.of(shard.group())
                    .filter(this::isFree)
                    .forEach(group -> chores.add(new Chore(group, () -> dropStrays(group))));
        }
        rows.dueIn(WorkflowTable.Queue.ENDED, now - retention.toMillis())
                .limit(1)
                .filter(isOpen)
                .forEach(id -> {
                    WorkflowStep root = Steps.next(
                            rows.workflow(id.workflow()).orElseThrow(),
                            rows.member(id.workflow(), 0).orElseThrow());
                    chores.add(new Chore(id, () -> forget(root)));
                });
        int room = Math.max(0, maxAtOnce - inHand.size());
        UnaryOperator<Stream<MemberId>> first =
                due -> due.limit(MAX_ROWS_SEARCHED).filter(isOpen).limit(room);
        // Only a sleep waits for a clock, so one that is wrong holds up nothing else.
        Stream.concat(
                        first.apply(rows.dueIn(WorkflowTable.Queue.SLEEPING, now)),
                        first.apply(rows.dueIn(WorkflowTable.Queue.READY, Long.MAX_VALUE)))
                .sorted(Comparator.comparingLong(MemberId::millis))
                .limit(room)
                .forEach(id -> {
                    Request step = stepOf(rows, id);
                    chores.add(new Chore(id, () -> send(step)));
                });
        return chores;
    }

    private boolean isFree(Object key) {
        return !inHand.contains(key) && !passedOver.containsKey(key);
    }

    private static Request stepOf(WorkflowTable rows, MemberId id) {
        Workflow workflow = rows.workflow(id.workflow()).orElseThrow();
        WorkflowMember member = rows.member(id.workflow(), id.number()).orElseThrow();
        Request start = workflow.getRequest();
        WorkflowStep.Builder step = Steps.next(workflow, member).toBuilder();
        if (start.hasOrigin()) {
            step.setOrigin(start.getOrigin());
        }
        return Request.newBuilder()
                .setId(Steps.idOf(step.build()))
                .setCode(member.getCode())
                .setArguments(
                        member.getCheckpoints() == 0
                                ? member.getArguments()
                                : ChildResultsCodec.join(rows.childrenOf(member)))
                .setAccount(start.getAccount())
                .setIsBackground(start.getIsBackground())
                .setStep(step)
                .build();
    }

    private void run(Chore chore, Replica shard) {
        Progress progress = Progress.BLOCKED;
        try {
            progress = chore.work().get();
        } catch (StoreException e) {
            log.debug("A workflow has to wait: {}", e.getMessage());
        } finally {
            finish(chore, progress, shard);
        }
    }

    private synchronized void finish(Chore chore, Progress progress, Replica shard) {
        boolean wasFull = inHand.size() >= maxAtOnce;
        inHand.remove(chore.key());
        passedOver.put(chore.key(), Deadline.after(workflows.clock(), progress.pause));
        if (progress != Progress.OVERLOADED && wasFull) {
            dispatchAll();
        } else if (progress != Progress.OVERLOADED && shard.isLeader()) {
            dispatch(shard);
        }
    }

    private Progress send(Request request) {
        WorkflowStep step = request.getStep();
        StepSender.Result result = step.getIsCancelled() && step.getCheckpoints() == 0
                ? new StepSender.Impossible(WorkflowLedger.CANCELLED)
                : sender.send(request);
        if (result instanceof StepSender.Impossible(Fault fault)) {
            var _ = workflows.propose(step, WorkflowCommand.newBuilder().setFail(fault));
        }
        return result instanceof StepSender.Deferred(boolean isForOverload)
                ? (isForOverload ? Progress.OVERLOADED : Progress.BLOCKED)
                : Progress.DONE;
    }

    private Progress forget(WorkflowStep root) {
        WorkflowCommand.Builder command =
                WorkflowCommand.newBuilder().setForget(WorkflowCommand.Forget.getDefaultInstance());
        for (Optional<WorkflowReport> left = workflows.propose(root, command);
                left.isPresent();
                left = workflows.propose(root, command)) {
            if (left.get().hasStateToDelete()) {
                int member = left.get().getStateToDelete();
                deleter.accept(Steps.stateOf(root.toBuilder().setMember(member).build()));
                command.getForgetBuilder().setDeletedState(member);
            }
        }
        return Progress.DONE;
    }

    private Progress dropStrays(GroupId shard) {
        var _ = workflows.propose(shard, WorkflowCommand.newBuilder().setDropStrays(true));
        return Progress.DONE;
    }
}
