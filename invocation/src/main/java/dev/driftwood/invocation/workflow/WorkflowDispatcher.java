package dev.driftwood.invocation.workflow;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.WorkflowTable.MemberId;
import dev.driftwood.invocation.workflow.WorkflowTable.Queue;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the steps that are due in the shards that this node leads, the earliest first, and forgets workflows that ended long ago. It
 * reads only the rows that are due, so those that wait cost it nothing. A step that cannot be sent is put off to a queue of its own,
 * which is gone through in turn and never takes all the places. All its state is soft. Thread-safe.
 */
public final class WorkflowDispatcher {
    private static final Logger log = LoggerFactory.getLogger(WorkflowDispatcher.class);

    private static final int MAX_ROWS_SEARCHED = 4096;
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

    private enum Kind {
        STEP,
        SWEEP,
        FORGET,
        DROP_STRAYS,
        ADVANCE
    }

    /** Names a chore, in whichever queue it was found. */
    private record Key(Kind kind, Object subject) {
        static Key of(Kind kind, MemberId id) {
            return new Key(kind, new MemberId(id.workflow(), id.number(), id.turn(), 0));
        }
    }

    private record Chore(Key key, boolean wasPutOff, Supplier<Progress> work) {}

    /** What it remembers of a shard while it leads it. */
    private final class Watch {
        final WorkflowClock clock = new WorkflowClock(workflows.clock(), retention);
        Optional<MemberId> lastPutOff = Optional.empty();
    }

    private final Workflows workflows;
    private final StepSender sender;
    private final Consumer<ObjectName> deleter;
    private final Duration retention;
    private final int maxAtOnce;
    private final Executor tasks;
    private final Map<Key, Chore> inHand = new HashMap<>();
    private final Map<Key, Deadline> passedOver = new HashMap<>();
    private final Map<GroupId, Watch> watches = new HashMap<>();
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
            leading.forEach(shard -> dispatch(shard, this::findAdvance));
        }
        dispatchAll();
    }

    /** A shard that has filled the last place goes to the back. */
    private void dispatchAll() {
        for (int turns = led.size(); turns > 0 && inHand.size() < maxAtOnce; turns--) {
            led.add(led.removeFirst());
            dispatch(led.getLast(), this::findSteps);
        }
    }

    /** One state of a shard, and the chores that have been found in it. */
    private record Search(WorkflowTable rows, HashRange range, GroupId shard, Watch watch, Map<Key, Chore> found) {}

    private void dispatch(Replica shard, Consumer<Search> finder) {
        try {
            Watch watch = watches.computeIfAbsent(shard.group(), _ -> new Watch());
            Map<Key, Chore> chores = shard.read(WorkflowMachine.ID, (view, context) -> {
                var search = new Search(
                        new WorkflowTable(view), context.range(), shard.group(), watch, new LinkedHashMap<>());
                finder.accept(search);
                return search.found();
            });
            inHand.putAll(chores);
            chores.values().forEach(chore -> tasks.execute(() -> run(chore, shard)));
        } catch (NotApplied _) {
            // The replica has just closed.
        }
    }

    /** It needs no place, so that no backlog of steps stops a shard's clock. */
    private void findAdvance(Search search) {
        search.watch()
                .clock
                .nextStep(search.rows())
                .ifPresent(step -> addForShard(
                        search, Kind.ADVANCE, WorkflowCommand.newBuilder().setAdvance(step)));
    }

    private void addForShard(Search search, Kind kind, WorkflowCommand.Builder command) {
        GroupId shard = search.shard();
        add(search, new Chore(new Key(kind, shard), false, () -> {
            var _ = workflows.propose(shard, command);
            return Progress.DONE;
        }));
    }

    private void findOldest(Search search) {
        WorkflowTable rows = search.rows();
        long before = search.watch().clock.forgetsBefore(rows);
        if (before > 0) {
            Stream<MemberId> expired =
                    Stream.concat(rows.dueIn(Queue.ENDED_IN_V51, Long.MAX_VALUE), rows.dueIn(Queue.ENDED, before));
            for (MemberId id : open(search, Kind.FORGET, expired.limit(1), 1)) {
                WorkflowStep root = nextOf(rows, id);
                add(search, new Chore(Key.of(Kind.FORGET, id), false, () -> forget(root)));
            }
        }
    }

    /** Those that were put off are sure of a quarter of the places, and leave another quarter to the rest. */
    private void findSteps(Search search) {
        WorkflowTable rows = search.rows();
        if (rows.hasStrays()) {
            addForShard(search, Kind.DROP_STRAYS, WorkflowCommand.newBuilder().setDropStrays(true));
        }
        findOldest(search);
        int quarter = Math.ceilDiv(maxAtOnce, 4);
        for (MemberId id :
                open(search, Kind.SWEEP, rows.dueIn(Queue.SWEEPING, Long.MAX_VALUE), Math.min(quarter, room(search)))) {
            WorkflowStep member = nextOf(rows, id);
            add(
                    search,
                    new Chore(
                            Key.of(Kind.SWEEP, id),
                            false,
                            () -> propose(member, WorkflowCommand.newBuilder().setSweep(true))));
        }
        findPutOff(search, quarter);
        // Only a sleep waits for a clock, so one that is wrong holds up nothing else.
        Stream.of(
                        rows.dueIn(Queue.OVERSLEEPING, rows.clock()),
                        rows.dueIn(Queue.SLEEPING, workflows.wallClock().millis()),
                        rows.dueIn(Queue.READY, Long.MAX_VALUE))
                .flatMap(due -> open(search, Kind.STEP, due, room(search)).stream())
                .sorted(Comparator.comparingLong(MemberId::millis))
                .limit(room(search))
                .toList()
                .forEach(id -> addStep(search, id, false));
        findPutOff(search, maxAtOnce - quarter);
    }

    /** It goes on behind the last that it took, and stops where it meets one that it has only just tried. */
    private void findPutOff(Search search, int places) {
        WorkflowTable rows = search.rows();
        if (!rows.hasAnyIn(Queue.PUT_OFF)) {
            return;
        }
        long taken = Stream.concat(inHand.values().stream(), search.found().values().stream())
                .filter(Chore::wasPutOff)
                .count();
        Stream<MemberId> inTurn = Stream.concat(
                search.watch()
                        .lastPutOff
                        .map(last -> rows.after(Queue.PUT_OFF, last))
                        .orElseGet(Stream::empty),
                rows.dueIn(Queue.PUT_OFF, Long.MAX_VALUE));
        int room = Math.clamp(places - taken, 0, room(search));
        for (MemberId id : open(
                search, Kind.STEP, inTurn.takeWhile(next -> !passedOver.containsKey(Key.of(Kind.STEP, next))), room)) {
            search.watch().lastPutOff = Optional.of(id);
            addStep(search, id, true);
        }
    }

    private int room(Search search) {
        return Math.max(0, maxAtOnce - inHand.size() - search.found().size());
    }

    private List<MemberId> open(Search search, Kind kind, Stream<MemberId> queued, int most) {
        return queued.limit(MAX_ROWS_SEARCHED)
                .filter(id -> isFree(search, Key.of(kind, id))
                        && search.range().contains(InvocationIds.homeOf(id.workflow())))
                .limit(most)
                .toList();
    }

    private boolean isFree(Search search, Key key) {
        return !inHand.containsKey(key)
                && !passedOver.containsKey(key)
                && !search.found().containsKey(key);
    }

    private void add(Search search, Chore chore) {
        if (isFree(search, chore.key())) {
            search.found().put(chore.key(), chore);
        }
    }

    private void addStep(Search search, MemberId id, boolean wasPutOff) {
        Workflow workflow = search.rows().workflow(id.workflow()).orElseThrow();
        Request step = Steps.requestOf(
                search.rows(),
                workflow,
                search.rows().member(id.workflow(), id.number()).orElseThrow());
        boolean hasLostWrites = workflow.getHasLostWrites();
        add(
                search,
                new Chore(
                        Key.of(Kind.STEP, id),
                        wasPutOff,
                        () -> hasLostWrites
                                ? fail(step.getStep(), WorkflowLedger.WRITES_LOST)
                                : send(step, wasPutOff)));
    }

    private static WorkflowStep nextOf(WorkflowTable rows, MemberId id) {
        return Steps.next(
                rows.workflow(id.workflow()).orElseThrow(),
                rows.member(id.workflow(), id.number()).orElseThrow());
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
            dispatch(shard, this::findSteps);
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
