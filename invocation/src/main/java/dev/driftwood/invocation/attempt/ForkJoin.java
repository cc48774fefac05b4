package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.TaskEnding;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs the tasks of one fork, several at a time, and gives the answer that running them in turn would have given. It
 * belongs to the parent's thread.
 *
 * <p><b>Why that is safe.</b> Tasks only read, and each starts from the same copy, so none can affect another. The parent
 * takes each task's result together with the versions that led to it, from one run, and its commit checks them. A run
 * that is lost or late has changed nothing, so the task is simply run again.
 *
 * <p><b>Why no task has read an older state than an earlier one.</b> A task counts once all before it do, if it began after that or what it
 * has read is still current, so that it could have. Otherwise it runs again in turn. If one that began after that is outdated too, all the rest run in turn.
 *
 * <p><b>Why a task's renditions are of the versions that its parent looked up.</b> Those look-ups may be many, so tasks start without them.
 * One that finds any of those keys changed runs again, and from then on tasks start with them.
 *
 * <p><b>Why it cannot multiply the load.</b> The runs in flight are together allowed no more CPU time than the invocation
 * has left. If one needs more than its share, the rest run one at a time with all that is left, so at most one limit's worth is
 * ever wasted on that.
 *
 * <p><b>Why it cannot kill node after node.</b> Once a task has fallen silent, and in every attempt but the first, tasks stay
 * on the parent's node. One that kills its node then ends the attempt too, and home allows only a few of those.
 */
final class ForkJoin {
    private static final int MAX_RUNS_OF_A_TASK = 3;

    /** One copy may have been slow by chance. */
    private static final int COPIES_TO_JUDGE_BY = 8;

    /** For restoring the parent, the rest of its run, and its commit. */
    private static final Duration TIME_AFTER_TASKS = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(250);

    private static final class Run {
        final TaskOrder order;
        long heardAt;

        Run(TaskOrder order, long now) {
            this.order = order;
            heardAt = now;
        }
    }

    private final Attempt parent;
    private final TaskRunner.Copies copies;
    private final NavigableSet<Integer> waiting = new TreeSet<>();
    private final Map<Long, Run> running = new TreeMap<>();
    private final NavigableMap<Integer, TaskEnding> ended = new TreeMap<>();
    private final Predicate<Reads> areOutdated;
    private final int[] losses;
    private final Set<Integer> startedWithLookUps = new HashSet<>();
    private boolean handsOnLookUps;
    private int width;
    private int counted;
    private int lastBegun;
    private int lastInTurn = -1;
    private int lastBegunInTurn;
    private boolean mustStay;
    private long unallottedCpuNanos;
    private long effectsLeft;
    private final LongSummaryStatistics nanosToCopy = new LongSummaryStatistics();
    private long resultBytesLeft = Effect.Fork.MAX_BYTES_OF_ALL_RESULTS;

    ForkJoin(Attempt parent, Effect.Fork fork, Limits limits, TaskRunner.Copies copies, Predicate<Reads> areOutdated) {
        this.areOutdated = areOutdated;
        this.parent = parent;
        this.copies = copies;
        IntStream.range(0, fork.tasks()).forEach(waiting::add);
        mustStay = parent.isRetry();
        losses = new int[fork.tasks()];
        width = Math.min(fork.tasks(), copies.width());
        unallottedCpuNanos = limits.cpu().toNanos() - parent.journey().cpuNanos();
        effectsLeft = limits.effects();
    }

    /** No task counts after the first that has failed. */
    private int lastThatCounts() {
        return ended.entrySet().stream()
                .filter(task -> task.getValue().hasFault())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(losses.length - 1);
    }

    private void countInOrder() {
        Queue<Boolean> verdicts = new ArrayDeque<>();
        while (counted <= lastThatCounts() && ended.containsKey(counted)) {
            Reads reads = ended.get(counted).getReads();
            boolean lackedALookUp = !startedWithLookUps.contains(counted)
                    && parent.overlay().reads().disagreesWith(reads);
            handsOnLookUps |= lackedALookUp;
            if (lackedALookUp || (lastBegunInTurn != counted && isNextOutdated(verdicts))) {
                runAgain(counted);
            } else {
                counted++;
            }
        }
    }

    /**
     * Checks that task's reads together with those of the next few that have ended. A key's state never recurs, so all keys that pass were
     * as they had been read at the moment when these checks began. A listing can change back, so a task that has listed is checked alone.
     */
    private boolean isNextOutdated(Queue<Boolean> verdicts) {
        if (verdicts.isEmpty()) {
            List<Reads> together = IntStream.rangeClosed(counted, Math.min(lastThatCounts(), counted + width - 1))
                    .mapToObj(ended::get)
                    .takeWhile(task -> task != null && task.getReads().getListedCount() == 0)
                    .map(TaskEnding::getReads)
                    .toList();
            Reads next = Objects.requireNonNull(ended.get(counted)).getReads();
            verdicts.addAll(copies.inParallel(together.isEmpty() ? List.of(next) : together, areOutdated::test));
        }
        return verdicts.remove();
    }

    /** The function does not pay for a run that is dropped. Tasks that a dropped failure had cut off are run too. */
    private void runAgain(int outdated) {
        TaskEnding dropped = Objects.requireNonNull(ended.remove(outdated));
        unallottedCpuNanos += dropped.getCpuNanos();
        effectsLeft += dropped.getEffects();
        resultBytesLeft += dropped.getResult().size();
        if (outdated > lastInTurn) {
            lastInTurn = lastInTurn < 0 ? lastBegun : losses.length;
        }
        IntStream.rangeClosed(outdated, lastThatCounts())
                .filter(index -> !ended.containsKey(index))
                .forEach(waiting::add);
        running.values().forEach(run -> waiting.remove(run.order.getIndex()));
    }

    EffectAnswer.Joined run() throws PermanentFailureException, SupersededException {
        while (!waiting.isEmpty() || !running.isEmpty()) {
            if (parent.isCancelled()) {
                throw new SupersededException("it was cancelled while it waited for its tasks");
            }
            while (!waiting.isEmpty() && running.size() < widthNow()) {
                requireTimeToCopy();
                start(waiting.removeFirst());
            }
            Optional<TaskReport> report = copies.await(POLL);
            // Reports may have queued while this thread was busy, and nobody is silent until they are heard.
            for (; report.isPresent(); report = copies.await(Duration.ZERO)) {
                hear(report.get());
            }
            long patience = copies.patience().toNanos();
            for (Run run : List.copyOf(running.values())) {
                if (copies.nanoTime() - run.heardAt > patience) {
                    mustStay = true;
                    lose(run, "it fell silent");
                }
            }
            countInOrder();
        }
        return join();
    }

    /** A fork that would only run out of time is told the cause, as soon as even its quickest copy shows that. */
    private void requireTimeToCopy() throws PermanentFailureException {
        Optional<GuestMemoryLease.Excess> lack = copies.lackToShare();
        if (lack.isEmpty() || nanosToCopy.getCount() == 0) {
            return;
        }
        Duration left = parent.deadline()
                .map(deadline -> deadline.moment().remaining())
                .orElse(InvocationDeadline.GIVE_UP_AFTER)
                .minus(TIME_AFTER_TASKS);
        boolean isKnown = nanosToCopy.getCount() >= COPIES_TO_JUDGE_BY || nanosToCopy.getSum() > left.toNanos();
        if (isKnown && nanosToCopy.getMin() * waiting.size() > left.toNanos()) {
            throw PermanentFailureException.tooLargeForNode(lack.get());
        }
    }

    private int widthNow() {
        return counted <= lastInTurn ? 1 : width;
    }

    private void start(int index) {
        lastBegun = Math.max(lastBegun, index);
        if (index == counted) {
            lastBegunInTurn = index;
        }
        int shares = Math.min(widthNow() - running.size(), waiting.size() + 1);
        TaskOrder order = copies.newOrder()
                .setIndex(index)
                .setCpuLimitNanos(Math.max(0, unallottedCpuNanos / shares))
                .setStays(mustStay || losses[index] == MAX_RUNS_OF_A_TASK - 1)
                .setMayBeRefused(parent.mayBeRefused())
                .setIsAwaited(parent.journey().isAwaited())
                .build();
        unallottedCpuNanos -= order.getCpuLimitNanos();
        Attempt task = parent.branch(order);
        if (handsOnLookUps) {
            startedWithLookUps.add(index);
            task.overlay()
                    .reads()
                    .join(Reads.newBuilder()
                            .addAllSightings(parent.overlay().reads().sightings())
                            .build());
        }
        // Copying a large heap takes long, and the task cannot be heard from meanwhile.
        long began = copies.nanoTime();
        copies.start(task);
        nanosToCopy.accept(copies.nanoTime() - began);
        running.put(order.getRun(), new Run(order, copies.nanoTime()));
    }

    private void hear(TaskReport report) throws PermanentFailureException, SupersededException {
        Run run = running.get(report.getRun());
        if (run == null) {
            return;
        }
        run.heardAt = copies.nanoTime();
        Fault fault =
                report.hasDoomed() ? report.getDoomed() : report.getEnding().getFault();
        if (PermanentFailureException.isForLackOfCpu(fault) && hadOnlyAShare()) {
            stop(run);
            waiting.add(run.order.getIndex());
            width = 1;
            return;
        }
        switch (report.getKindCase()) {
            case ENDING -> end(run, report.getEnding());
            case DOOMED -> throw new PermanentFailureException(report.getDoomed());
            case BLOCKED -> {
                if (!report.getBlocked().getIsOverloaded() || parent.mayBeRefused()) {
                    throw new ShardUnavailable(report.getBlocked());
                }
                stop(run);
                waiting.add(run.order.getIndex());
            }
            case STOPPED -> {
                // The usual cause is a lack of memory, which the other tasks add to.
                width = 1;
                lose(run, report.getStopped());
            }
            case KIND_NOT_SET -> {}
        }
    }

    private boolean hadOnlyAShare() {
        return running.size() > 1 || unallottedCpuNanos > 0;
    }

    private void end(Run run, TaskEnding ending) throws SupersededException {
        if (!copies.awaitRoom()) {
            throw new SupersededException("this node has no memory for the results of its tasks");
        }
        int index = run.order.getIndex();
        stop(run);
        ended.put(index, ending);
        unallottedCpuNanos -= ending.getCpuNanos();
        effectsLeft -= ending.getEffects();
        resultBytesLeft -= ending.getResult().size();
        if (ending.hasFault()) {
            // In turn, an earlier task might fail first, but no later one would run.
            abandonFrom(index);
        } else if (effectsLeft < 0 || resultBytesLeft < 0) {
            // The parent fails when it adds them up.
            abandonFrom(ended.lastKey());
        }
    }

    private void abandonFrom(int index) {
        waiting.tailSet(index).clear();
        running.values().stream()
                .filter(run -> run.order.getIndex() > index)
                .toList()
                .forEach(this::stop);
    }

    private void lose(Run run, String why) throws SupersededException {
        int index = run.order.getIndex();
        if (++losses[index] == MAX_RUNS_OF_A_TASK) {
            throw new SupersededException("task " + index + " of its fork was lost again: " + why);
        }
        stop(run);
        waiting.add(index);
    }

    private void stop(Run run) {
        running.remove(run.order.getRun());
        copies.forget(run.order);
        unallottedCpuNanos += run.order.getCpuLimitNanos();
    }

    private EffectAnswer.Joined join() {
        List<Step.Finished> tasks = new ArrayList<>();
        for (TaskEnding ending : ended.values()) {
            assert ended.containsKey(tasks.size()) : "no task before the last that counts is left out";
            parent.join(tasks.size(), ending);
            tasks.add(TaskOutcomeCodec.decode(ending));
            if (tasks.getLast().outcome() instanceof Outcome.Failed) {
                break;
            }
        }
        return new EffectAnswer.Joined(tasks);
    }
}
