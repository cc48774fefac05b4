package dev.driftwood.invocation.workflow;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the steps that are due in the shards that this node leads, the earliest first, and does the other chores that a
 * {@link ChoreSearch} finds there. All its state is soft. Thread-safe.
 */
public final class WorkflowDispatcher {
    private static final Logger log = LoggerFactory.getLogger(WorkflowDispatcher.class);

    private static final Duration CLOCK_INTERVAL = Duration.ofMillis(500);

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

    private final Workflows workflows;
    private final StepSender sender;
    private final Consumer<ObjectName> deleter;
    private final Duration retention;
    private final int maxAtOnce;
    private final Executor tasks;
    private final Map<Chore.Key, Chore> inHand = new HashMap<>();
    private final Map<Chore.Key, Deadline> passedOver = new HashMap<>();
    private final Map<GroupId, ChoreSearch.Watch> watches = new HashMap<>();
    private List<Replica> led = new ArrayList<>();
    private Deadline nextLookAtClocks;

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
        nextLookAtClocks = Deadline.after(workflows.clock(), Duration.ZERO);
    }

    /** Call it a few times a second, with the shards that this node believes it leads. It never waits. */
    public synchronized void review(List<Replica> leading) {
        List<Replica> inTurn = new ArrayList<>(led);
        inTurn.retainAll(new HashSet<>(leading));
        leading.stream().filter(Predicate.not(new HashSet<>(inTurn)::contains)).forEach(inTurn::add);
        led = inTurn;
        watches.keySet().retainAll(leading.stream().map(Replica::group).collect(Collectors.toSet()));
        passedOver.values().removeIf(Deadline::hasPassed);
        if (nextLookAtClocks.hasPassed()) {
            nextLookAtClocks = Deadline.after(workflows.clock(), CLOCK_INTERVAL);
            leading.forEach(shard -> dispatch(shard, ChoreSearch::forTheClock));
        }
        dispatchAll();
    }

    /** A shard that has filled the last place goes to the back. */
    private void dispatchAll() {
        for (int turns = led.size(); turns > 0 && inHand.size() < maxAtOnce; turns--) {
            led.add(led.removeFirst());
            dispatch(led.getLast(), this::findForMembers);
        }
    }

    private Map<Chore.Key, Chore> findForMembers(ChoreSearch search) {
        return search.forMembers(workflows.wallClock().millis());
    }

    private void dispatch(Replica shard, Function<ChoreSearch, Map<Chore.Key, Chore>> finder) {
        ChoreSearch.Watch watch = watches.computeIfAbsent(
                shard.group(), _ -> new ChoreSearch.Watch(new WorkflowClock(workflows.clock(), retention)));
        try {
            Map<Chore.Key, Chore> chores = shard.read(
                    WorkflowMachine.ID,
                    (view, context) -> finder.apply(new ChoreSearch(
                            new WorkflowTable(view), context, watch, inHand, passedOver.keySet(), maxAtOnce)));
            inHand.putAll(chores);
            chores.forEach((key, chore) -> tasks.execute(() -> run(key, chore, shard)));
        } catch (NotApplied _) {
            // The replica has just closed.
        }
    }

    private void run(Chore.Key key, Chore chore, Replica shard) {
        Progress progress = Progress.BLOCKED;
        try {
            progress = switch (chore) {
                case Chore.Send(var step, boolean wasPutOff) -> send(step, wasPutOff);
                case Chore.Forget(var root) -> forget(root);
                case Chore.Propose(var home, var command) -> {
                    var _ = workflows.propose(home, command);
                    yield Progress.DONE;
                }
            };
        } catch (StoreException e) {
            log.debug("A workflow has to wait: {}", e.getMessage());
        } finally {
            finish(key, progress, shard);
        }
    }

    private synchronized void finish(Chore.Key key, Progress progress, Replica shard) {
        boolean wasFull = inHand.size() >= maxAtOnce;
        inHand.remove(key);
        passedOver.put(key, Deadline.after(workflows.clock(), progress.pause));
        if (progress != Progress.OVERLOADED && wasFull) {
            dispatchAll();
        } else if (progress != Progress.OVERLOADED && shard.isLeader()) {
            dispatch(shard, this::findForMembers);
        }
    }

    private Progress send(Request request, boolean wasPutOff) {
        WorkflowStep step = request.getStep();
        if (step.getIsCancelled() && step.getCheckpoints() == 0) {
            return fail(step, WorkflowRules.CANCELLED);
        }
        return switch (sender.send(request)) {
            case StepSender.Accepted _ -> Progress.DONE;
            case StepSender.Impossible(Fault fault) -> fail(step, fault);
            case StepSender.Deferred(boolean isForOverload) -> {
                if (!wasPutOff) {
                    var _ = propose(step, WorkflowCommand.newBuilder().setPutOff(true));
                }
                yield isForOverload ? Progress.OVERLOADED : Progress.BLOCKED;
            }
        };
    }

    private Progress fail(WorkflowStep step, Fault fault) {
        return propose(step, WorkflowCommand.newBuilder().setFail(fault));
    }

    private Progress propose(WorkflowStep target, WorkflowCommand.Builder command) {
        var _ = workflows.propose(target, command);
        return Progress.DONE;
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
}
