package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TaskEnding;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.invocation.wire.Verdict;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ForkJoinTest {
    private static final int WIDTH = 4;

    /** An early attempt is cancelled when its send turns out to be a resend, and any attempt when home has ended it. */
    @Test
    void aParentThatIsCancelledStartsNoMoreTasks() {
        var copies = new InstantTasks();
        Attempt parent = newParent();
        parent.cancelledWhen(() -> copies.started > 0);
        var fork = new ForkJoin(parent, new Effect.Fork(Effect.Fork.MAX_TASKS), Limits.DEFAULT, copies, _ -> false);

        assertThatThrownBy(fork::run).isInstanceOf(SupersededException.class);

        assertThat(copies.started).isEqualTo(WIDTH);
    }

    @Test
    void aTaskThatKillsItsNodeIsNotSentToAnother() {
        var copies = new SilentTasks();
        Attempt first = newParent();
        assertThatThrownBy(new ForkJoin(first, new Effect.Fork(1), Limits.DEFAULT, copies, _ -> false)::run)
                .isInstanceOf(SupersededException.class);
        assertThat(copies.runsThatMayMove).isOne();

        var here = new AttemptTrace.Stop("s0", new FunctionProfiles());
        var retry = Verdict.newBuilder().setEntry(Entry.newBuilder().setAttempts(2));
        Attempt shipped = Attempt.unpack(Attempt.begin(retry.build(), here).pack(), 1, here);
        assertThatThrownBy(new ForkJoin(shipped, new Effect.Fork(WIDTH), Limits.DEFAULT, copies, _ -> false)::run)
                .isInstanceOf(SupersededException.class);
        assertThat(copies.runsThatMayMove).isOne();
    }

    /** Each run of a task reads a counter that never rests, and those that overlap read it in reverse. */
    @Test
    void noTaskHasReadAnOlderVersionThanAnEarlierOne() throws Exception {
        var copies = new ReversedTasks();
        Attempt parent = newParent();

        var joined = new ForkJoin(parent, new Effect.Fork(2 * WIDTH), Limits.DEFAULT, copies, _ -> true).run();

        assertThat(joined.tasks())
                .map(task -> Integer.parseInt(
                        ((Outcome.Returned) task.outcome()).result().toStringUtf8()))
                .hasSize(2 * WIDTH)
                .isSorted();
    }

    @Test
    void tasksWhoseInputKeepsChangingRunInTurnOnceThatShows() throws Exception {
        assertThat(runsOfAHundredTasks(true)).isEqualTo(100 + 2 * (WIDTH - 1));
        assertThat(runsOfAHundredTasks(false)).isEqualTo(100);
    }

    /** Each task picks a rendition's source as {@code RenditionOpeningEffects} does. */
    @Test
    void aTaskTakesItsParentsVersionOfASourceThatHasChangedSince() throws Exception {
        Attempt parent = newParent();
        parent.overlay().reads().join(sourceAt(1));
        var copies = new InstantTasks();
        copies.body = task -> {
            if (task.overlay().lastFound("box/source").isEmpty()) {
                task.overlay().reads().join(sourceAt(2));
            }
            var source =
                    (EffectAnswer.Found) task.overlay().lastFound("box/source").orElseThrow();
            return TaskEnding.newBuilder()
                    .setReads(task.overlay().reads().pack())
                    .setResult(ByteString.copyFromUtf8(Long.toString(source.version())))
                    .build();
        };

        var joined = new ForkJoin(parent, new Effect.Fork(2 * WIDTH), Limits.DEFAULT, copies, _ -> false).run();

        assertThat(joined.tasks())
                .map(task -> ((Outcome.Returned) task.outcome()).result().toStringUtf8())
                .hasSize(2 * WIDTH)
                .containsOnly("1");
    }

    private static Reads sourceAt(long version) {
        return Reads.newBuilder()
                .addSightings(Sighting.newBuilder()
                        .setKey("box/source")
                        .setFirst(StoredKey.newBuilder()
                                .setExists(true)
                                .setVersion(version)
                                .setNextVersion(version + 1)))
                .build();
    }

    private static Attempt newParent() {
        return Attempt.beginEarly(Request.getDefaultInstance(), new AttemptTrace.Stop("s0", new FunctionProfiles()));
    }

    @Test
    void oneChangeOfAnInputLeavesTheLaterTasksSideBySide() throws Exception {
        var checks = new AtomicInteger();
        var copies = new InstantTasks();

        new ForkJoin(newParent(), new Effect.Fork(100), Limits.DEFAULT, copies, _ -> checks.incrementAndGet() == 1)
                .run();

        assertThat(copies.started).isEqualTo(101);
        int checkedWithTheOutdated = WIDTH - 2;
        assertThat(checks)
                .as("tasks that began beside an earlier one")
                .hasValue(100 - 100 / WIDTH + checkedWithTheOutdated);
    }

    @Test
    void tasksThatHaveEndedAreCheckedTogetherUnlessOneHasListed() throws Exception {
        var copies = new InstantTasks();
        copies.body = task -> {
            var ending = TaskEnding.newBuilder();
            if (task.task().orElseThrow().getIndex() == WIDTH + 2) {
                ending.getReadsBuilder().addListedBuilder();
            }
            return ending.build();
        };

        new ForkJoin(newParent(), new Effect.Fork(2 * WIDTH), Limits.DEFAULT, copies, _ -> false).run();

        assertThat(copies.checkedTogether).containsExactly(WIDTH - 1, 1, 1, 1);
    }

    private static int runsOfAHundredTasks(boolean areOutdated) throws Exception {
        var copies = new InstantTasks();
        var joined = new ForkJoin(newParent(), new Effect.Fork(100), Limits.DEFAULT, copies, _ -> areOutdated).run();
        assertThat(joined.tasks()).hasSize(100);
        return copies.started;
    }

    private static final class ReversedTasks extends InstantTasks {
        private final Deque<TaskOrder> running = new ArrayDeque<>();
        private int counter;

        @Override
        public void start(Attempt task) {
            started++;
            running.push(task.task().orElseThrow());
        }

        @Override
        public Optional<TaskReport> await(Duration patience) {
            return Optional.ofNullable(running.poll())
                    .map(order -> TaskReport.newBuilder()
                            .setRun(order.getRun())
                            .setEnding(TaskEnding.newBuilder()
                                    .setResult(ByteString.copyFromUtf8(Integer.toString(++counter))))
                            .build());
        }
    }

    private static final class SilentTasks extends InstantTasks {
        private Duration now = Duration.ZERO;
        int runsThatMayMove;

        @Override
        public void start(Attempt task) {
            started++;
            runsThatMayMove += task.task().orElseThrow().getStays() ? 0 : 1;
        }

        @Override
        public Optional<TaskReport> await(Duration patience) {
            now = now.plus(patience);
            return Optional.empty();
        }

        @Override
        public long nanoTime() {
            return now.toNanos();
        }
    }

    /** Each task has ended by the time that it has been started. */
    private static class InstantTasks implements TaskRunner.Copies {
        private final Queue<TaskReport> reports = new ArrayDeque<>();
        final List<Integer> checkedTogether = new ArrayList<>();
        int started;

        Function<Attempt, TaskEnding> body = _ -> TaskEnding.getDefaultInstance();

        @Override
        public int width() {
            return WIDTH;
        }

        @Override
        public TaskOrder.Builder newOrder() {
            return TaskOrder.newBuilder().setRun(started);
        }

        @Override
        public void start(Attempt task) {
            reports.add(TaskReport.newBuilder()
                    .setRun(started++)
                    .setEnding(body.apply(task))
                    .build());
        }

        @Override
        public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
            checkedTogether.add(items.size());
            return items.stream().map(work).toList();
        }

        @Override
        public void forget(TaskOrder order) {}

        @Override
        public Optional<TaskReport> await(Duration patience) {
            return Optional.ofNullable(reports.poll());
        }

        @Override
        public boolean awaitRoom() {
            return true;
        }

        @Override
        public Duration patience() {
            return Duration.ofSeconds(1);
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
