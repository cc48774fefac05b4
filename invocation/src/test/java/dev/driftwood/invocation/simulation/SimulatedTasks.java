package dev.driftwood.invocation.simulation;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.TaskRunner;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Carries the reports of tasks, and in a storm loses some of them. */
record SimulatedTasks(Simulation world, BiConsumer<Attempt, Step> run) implements TaskRunner {
    private static final Duration NAP = Duration.ofMillis(50);

    @Override
    public Optional<Copies> copy(Attempt parent, Continuation rest) {
        return Optional.of(new SharedValue((ScriptedFunction) rest));
    }

    @Override
    public boolean report(Attempt task, TaskReport.Builder report) {
        long number = task.task().orElseThrow().getRun();
        if (world.sabotage == Sabotage.FORGET_WHAT_TASKS_SAW && report.hasEnding()) {
            report.getEndingBuilder().clearReads();
        }
        Queue<TaskReport> inbox = world.inboxesByRun.get(number);
        if (inbox != null && !world.network.loses()) {
            inbox.add(report.setRun(number).build());
        }
        return inbox != null;
    }

    /** A scripted function is immutable, so it is its own copy. */
    private final class SharedValue implements Copies {
        private final ScriptedFunction function;
        private final Queue<TaskReport> inbox = new ArrayDeque<>();
        private final Queue<Long> runs = new ArrayDeque<>();

        SharedValue(ScriptedFunction function) {
            this.function = function;
        }

        @Override
        public int width() {
            return 1 + world.random.nextInt(4);
        }

        @Override
        public TaskOrder.Builder newOrder() {
            long number = world.random.nextLong();
            runs.add(number);
            world.inboxesByRun.put(number, inbox);
            return TaskOrder.newBuilder().setRun(number);
        }

        @Override
        public void start(Attempt task) {
            run.accept(task, new Step.Yielded(function.effect(), function));
        }

        @Override
        public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
            return world.time.inParallel(items, work);
        }

        @Override
        public void forget(TaskOrder order) {
            world.inboxesByRun.remove(order.getRun());
        }

        @Override
        public Optional<TaskReport> await(Duration patience) {
            if (inbox.isEmpty() && patience.isPositive()) {
                world.time.sleep(NAP);
            }
            return Optional.ofNullable(inbox.poll());
        }

        @Override
        public boolean awaitRoom() {
            return true;
        }

        @Override
        public Duration patience() {
            return InvocationRecovery.QUIET;
        }

        @Override
        public long nanoTime() {
            return world.time.nanos();
        }

        @Override
        public void close() {
            runs.forEach(world.inboxesByRun::remove);
        }
    }
}
