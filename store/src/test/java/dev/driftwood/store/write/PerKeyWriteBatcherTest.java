package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Tick;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each command bears a number, which the log gives back as its clock. */
@Timeout(60)
class PerKeyWriteBatcherTest {
    private static final KeyHash KEY = new KeyHash(7);

    private final BlockingQueue<Command> proposed = new LinkedBlockingQueue<>();
    private final Semaphore mayCommit = new Semaphore(0);
    private final AtomicInteger backlogged = new AtomicInteger();
    private volatile int mostInAnEntry = Integer.MAX_VALUE;
    private volatile int mostProposals = Integer.MAX_VALUE;
    private final PerKeyWriteBatcher batcher = new PerKeyWriteBatcher(
            (_, command, _) -> {
                proposed.add(command);
                mayCommit.acquireUninterruptibly();
                if (proposed.size() > mostProposals) {
                    throw new NotApplied("no leader");
                }
                return apply(command);
            },
            _ -> backlogged.incrementAndGet());

    private record Writer(Thread thread, Future<Applied> applied) {}

    @Test
    void thoseWhoArriveDuringACommitTravelTogetherAndEachGetsItsOwnResult() throws Exception {
        List<Writer> writers = IntStream.range(0, PerKeyWriteBatcher.MAX_COMMANDS + 3)
                .mapToObj(this::write)
                .toList();
        mayCommit.release(3);

        for (int i = 0; i < writers.size(); i++) {
            assertThat(writers.get(i).applied().get().getClock()).isEqualTo(i);
        }
        assertThat(proposed)
                .map(command -> command.getSeveral().getCommandsCount())
                .containsExactly(0, PerKeyWriteBatcher.MAX_COMMANDS, 2);
        assertThat(backlogged).hasValue(PerKeyWriteBatcher.MAX_COMMANDS);
    }

    @Test
    void aWriterThatGivesUpIsToldNotAppliedOnlyIfItsCommandIsNeverSent() throws Exception {
        var _ = write(0);
        Writer withdrawn = write(1);
        Writer sent = write(2);

        withdrawn.thread().interrupt();
        assertThatThrownBy(withdrawn.applied()::get).hasCauseInstanceOf(NotApplied.class);
        mayCommit.release();
        proposed.take();
        assertThat(proposed.take()).isEqualTo(numbered(2));
        sent.thread().interrupt();
        assertThatThrownBy(sent.applied()::get).hasCauseInstanceOf(OutcomeUnknown.class);
        mayCommit.release();
    }

    @Test
    void writesThatDidNotFitIntoTheirEntryAreProposedAgain() throws Exception {
        mostInAnEntry = 2;
        List<Writer> writers = IntStream.range(0, 6).mapToObj(this::write).toList();
        mayCommit.release(4);

        for (int i = 0; i < writers.size(); i++) {
            assertThat(writers.get(i).applied().get().getClock()).isEqualTo(i);
        }
    }

    @Test
    void aWriteThatWasAppliedIsNotCalledRefusedBecauseTheRestOfItsBatchWas() {
        mostInAnEntry = 1;
        mostProposals = 2;
        List<Writer> writers = IntStream.range(0, 3).mapToObj(this::write).toList();
        mayCommit.release(3);

        assertThatThrownBy(writers.get(1).applied()::get).hasCauseInstanceOf(OutcomeUnknown.class);
    }

    /** Returns once the writer waits for its commit. */
    private Writer write(int number) {
        var applied =
                new FutureTask<>(() -> batcher.propose(KEY, numbered(number), Deadline.after(Duration.ofMinutes(1))));
        Thread thread = Thread.ofPlatform().start(applied);
        while (thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return new Writer(thread, applied);
    }

    private static Command numbered(int number) {
        return Command.newBuilder().setTick(Tick.newBuilder().setFrom(number)).build();
    }

    private Applied apply(Command command) {
        return Applied.newBuilder()
                .setClock(command.getTick().getFrom())
                .addAllEach(command.getSeveral().getCommandsList().stream()
                        .limit(mostInAnEntry)
                        .map(this::apply)
                        .toList())
                .build();
    }
}
