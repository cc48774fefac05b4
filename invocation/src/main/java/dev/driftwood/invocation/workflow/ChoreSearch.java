package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.Chore.Kind;
import dev.driftwood.invocation.workflow.WorkflowTable.MemberId;
import dev.driftwood.invocation.workflow.WorkflowTable.Queue;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the chores in one state of a shard. It reads only the rows that are due, so those that wait cost nothing. A step that could not
 * be sent is in a queue of its own, which is gone through in turn and never takes all the places.
 */
final class ChoreSearch {
    private static final int MAX_ROWS_SEARCHED = 4096;
    private static final int SLEEPERS_CHECKED_AT_ONCE = 256;

    /** What a leader remembers of a shard from one search to the next. */
    static final class Watch {
        private final WorkflowClock clock;
        private Optional<MemberId> lastPutOff = Optional.empty();
        private Optional<MemberId> lastSleeper = Optional.empty();
        private int checkedRevival;

        Watch(WorkflowClock clock) {
            this.clock = clock;
        }
    }

    private final WorkflowTable rows;
    private final ApplyContext context;
    private final Watch watch;
    private final Map<Chore.Key, Chore> inHand;
    private final Set<Chore.Key> passedOver;
    private final int maxAtOnce;
    private final Map<Chore.Key, Chore> found = new LinkedHashMap<>();

    ChoreSearch(
            WorkflowTable rows,
            ApplyContext context,
            Watch watch,
            Map<Chore.Key, Chore> inHand,
            Set<Chore.Key> passedOver,
            int maxAtOnce) {
        this.rows = rows;
        this.context = context;
        this.watch = watch;
        this.inHand = inHand;
        this.passedOver = passedOver;
        this.maxAtOnce = maxAtOnce;
    }

    /** It needs no place, so that no backlog of steps stops a shard's clock. */
    Map<Chore.Key, Chore> forTheClock() {
        watch.clock
                .nextStep(rows)
                .ifPresent(step ->
                        addForShard(Kind.ADVANCE, WorkflowCommand.newBuilder().setAdvance(step)));
        return found;
    }

    /** Steps that were put off are sure of a quarter of the places, and leave another quarter to the rest. */
    Map<Chore.Key, Chore> forMembers(long wallMillis) {
        if (rows.hasStrays()) {
            addForShard(Kind.DROP_STRAYS, WorkflowCommand.newBuilder().setDropStrays(true));
        }
        findOldest();
        int quarter = Math.ceilDiv(maxAtOnce, 4);
        for (MemberId id : open(Kind.SWEEP, rows.dueIn(Queue.SWEEPING, Long.MAX_VALUE), Math.min(quarter, room()))) {
            add(
                    Chore.Key.of(Kind.SWEEP, id),
                    Chore.Propose.of(nextOf(id), WorkflowCommand.newBuilder().setSweep(true)));
        }
        findPutOff(quarter);
        // Only a sleep waits for a clock, so one that is wrong holds up nothing else.
        Stream.of(
                        rows.dueIn(Queue.OVERSLEEPING, rows.clock()),
                        rows.dueIn(Queue.SLEEPING, wallMillis),
                        rows.dueIn(Queue.READY, Long.MAX_VALUE))
                .flatMap(due -> open(Kind.STEP, due, room()).stream())
                .sorted(Comparator.comparingLong(MemberId::millis))
                .limit(room())
                .toList()
                .forEach(id -> addStep(id, false));
        findSleepersFromBeforeARevival();
        findPutOff(maxAtOnce - quarter);
        return found;
    }

    private void findOldest() {
        long before = watch.clock.forgetsBefore(rows);
        if (before > 0) {
            Stream<MemberId> expired =
                    Stream.concat(rows.dueIn(Queue.ENDED_IN_V51, Long.MAX_VALUE), rows.dueIn(Queue.ENDED, before));
            open(Kind.FORGET, expired.limit(1), 1)
                    .forEach(id -> add(Chore.Key.of(Kind.FORGET, id), new Chore.Forget(nextOf(id))));
        }
    }

    /** It goes on behind the last that it took, and stops where it meets one that it has only just tried. */
    private void findPutOff(int places) {
        if (!rows.hasAnyIn(Queue.PUT_OFF)) {
            return;
        }
        long taken = Stream.concat(inHand.values().stream(), found.values().stream())
                .filter(chore -> chore instanceof Chore.Send send && send.wasPutOff())
                .count();
        Stream<MemberId> inTurn = Stream.concat(
                        watch.lastPutOff
                                .map(last -> rows.after(Queue.PUT_OFF, last))
                                .orElseGet(Stream::empty),
                        rows.dueIn(Queue.PUT_OFF, Long.MAX_VALUE))
                .takeWhile(next -> !passedOver.contains(Chore.Key.of(Kind.STEP, next)));
        for (MemberId id : open(Kind.STEP, inTurn, Math.clamp(places - taken, 0, room()))) {
            watch.lastPutOff = Optional.of(id);
            addStep(id, true);
        }
    }

    /** Their next steps will be denied, and nobody should wait weeks to learn that. Each leader goes through them once. */
    private void findSleepersFromBeforeARevival() {
        int revival = RecoveryEpoch.of(context.index()).revival();
        if (watch.checkedRevival == revival) {
            return;
        }
        List<MemberId> next = watch.lastSleeper
                .map(last -> rows.after(Queue.SLEEPING, last))
                .orElseGet(() -> rows.dueIn(Queue.SLEEPING, Long.MAX_VALUE))
                .limit(SLEEPERS_CHECKED_AT_ONCE)
                .toList();
        if (next.isEmpty()) {
            watch.checkedRevival = revival;
            watch.lastSleeper = Optional.empty();
        }
        for (MemberId id : next) {
            if (room() == 0) {
                return;
            } else if (isHere(id) && workflowOf(id).getRevival() != revival) {
                addStep(id, false);
            }
            watch.lastSleeper = Optional.of(id);
        }
    }

    private void addStep(MemberId id, boolean wasPutOff) {
        Workflow workflow = workflowOf(id);
        add(
                Chore.Key.of(Kind.STEP, id),
                workflow.getHasLostWrites()
                        ? Chore.Propose.of(
                                nextOf(id), WorkflowCommand.newBuilder().setFail(WorkflowLedger.WRITES_LOST))
                        : new Chore.Send(Steps.requestOf(rows, workflow, memberOf(id)), wasPutOff));
    }

    private void addForShard(Kind kind, WorkflowCommand.Builder command) {
        add(new Chore.Key(kind, context.group()), new Chore.Propose(context.group(), command));
    }

    private void add(Chore.Key key, Chore chore) {
        if (isFree(key)) {
            found.put(key, chore);
        }
    }

    private List<MemberId> open(Kind kind, Stream<MemberId> queued, int most) {
        return queued.limit(MAX_ROWS_SEARCHED)
                .filter(id -> isFree(Chore.Key.of(kind, id)) && isHere(id))
                .limit(most)
                .toList();
    }

    private int room() {
        return Math.max(0, maxAtOnce - inHand.size() - found.size());
    }

    private boolean isFree(Chore.Key key) {
        return !inHand.containsKey(key) && !passedOver.contains(key) && !found.containsKey(key);
    }

    private boolean isHere(MemberId id) {
        return context.range().contains(InvocationIds.homeOf(id.workflow()));
    }

    private WorkflowStep nextOf(MemberId id) {
        return Steps.next(workflowOf(id), memberOf(id));
    }

    private Workflow workflowOf(MemberId id) {
        return rows.workflow(id.workflow()).orElseThrow();
    }

    private WorkflowMember memberOf(MemberId id) {
        return rows.member(id.workflow(), id.number()).orElseThrow();
    }
}
