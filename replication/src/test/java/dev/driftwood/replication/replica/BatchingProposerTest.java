package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchingProposerTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayCommit = new Semaphore(0);
    private final List<String> logged = new CopyOnWriteArrayList<>();
    private final BatchingProposer proposer = new BatchingProposer(
            batch -> {
                batch.getCommandsList()
                        .forEach(command -> logged.add(command.getBody().toStringUtf8()));
                assertThat(batch.getCommandsList())
                        .allMatch(command ->
                                command.getFormat() == FormatVersion.active().number());
                begun.release();
                return CompletableFuture.supplyAsync(
                        () -> {
                            mayCommit.acquireUninterruptibly();
                            return batch.getCommandsList().stream()
                                    .map(command -> Reply.newBuilder()
                                            .setResult(command.getBody())
                                            .build())
                                    .toList();
                        },
                        Thread::startVirtualThread);
            },
            () -> Duration.ZERO,
            () -> Duration.ZERO);

    @Test
    void aCommandThatIsGivenUpInTheQueueNeverReachesTheLogAndOneInTheLogIsInDoubt() throws Exception {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var caller = new CompletableFuture<Thread>();
            var inLog = threads.submit(() -> {
                caller.complete(Thread.currentThread());
                return propose("in the log", Duration.ofMinutes(1));
            });
            begun.acquire();

            assertThatThrownBy(() -> propose("queued", Duration.ZERO)).isInstanceOf(NotApplied.class);
            assertThatThrownBy(() -> propose("x".repeat(BatchingProposer.MAX_QUEUED_BYTES), Duration.ofMinutes(1)))
                    .isInstanceOf(NotApplied.class);
            caller.get().interrupt();
            assertThatThrownBy(inLog::get).hasCauseInstanceOf(OutcomeUnknown.class);

            mayCommit.release(2);
            assertThat(propose("next", Duration.ofMinutes(1))).isEqualTo("next");
            assertThat(logged).containsExactly("in the log", "next");
        }
    }

    @Test
    void aDeferredCommandWhoseLeaderIsThenDeposedSharesTheFateOfItsSecondEntry() {
        for (Exception fate : List.of(new NotApplied("it does not lead"), new OutcomeUnknown("it lost its place"))) {
            var entries = new CopyOnWriteArrayList<Batch>();
            var deposed = new BatchingProposer(
                    batch -> entries.add(batch) && entries.size() == 1
                            ? CompletableFuture.completedFuture(
                                    List.of(Reply.newBuilder().setDeferred(true).build()))
                            : CompletableFuture.failedFuture(fate),
                    () -> Duration.ZERO,
                    () -> Duration.ZERO);

            assertThatThrownBy(
                            () -> deposed.propose(Command.getDefaultInstance(), Deadline.after(Duration.ofMinutes(1))))
                    .isInstanceOf(fate.getClass());
            assertThat(entries).hasSize(2);
        }
    }

    @Test
    void commandsThatAnEntryDefersAreAppliedOnceAndInOrderAndFewAreLoggedInVain() throws Exception {
        var first = new CompletableFuture<List<Reply>>();
        var applied = new CopyOnWriteArrayList<Command>();
        var sizes = new CopyOnWriteArrayList<Integer>();
        var twoAtATime = new BatchingProposer(
                batch -> {
                    sizes.add(batch.getCommandsCount());
                    var replies = new ArrayList<Reply>();
                    for (Command command : batch.getCommandsList()) {
                        replies.add(
                                replies.size() < 2 && applied.add(command)
                                        ? Reply.newBuilder()
                                                .setResult(command.getBody())
                                                .build()
                                        : Reply.newBuilder().setDeferred(true).build());
                    }
                    return first.thenApply(_ -> replies);
                },
                () -> Duration.ZERO,
                () -> Duration.ZERO);
        List<Command> commands = IntStream.range(0, 11)
                .mapToObj(i -> Command.newBuilder()
                        .setBody(ByteString.copyFromUtf8("" + i))
                        .setFormat(FormatVersion.active().number())
                        .build())
                .toList();
        var replies = new ArrayList<FutureTask<Reply>>();
        for (Command command : commands) {
            replies.add(new FutureTask<>(() -> twoAtATime.propose(command, Deadline.after(Duration.ofMinutes(1)))));
            Thread caller = Thread.ofPlatform().start(replies.getLast());
            while (Stream.of(caller.getStackTrace())
                    .noneMatch(frame -> frame.getClassName().equals(TimeoutScheduler.class.getName()))) {
                Thread.onSpinWait();
            }
        }

        first.complete(List.of());

        for (int i = 0; i < commands.size(); i++) {
            assertThat(replies.get(i).get().getResult())
                    .isEqualTo(commands.get(i).getBody());
        }
        assertThat(applied).isEqualTo(commands);
        assertThat(sizes).containsExactly(1, 10, 4, 4, 4, 2);
    }

    @Test
    void aCommandThatRidesAlongSharesTheNextEntryOrAtLastGetsItsOwn() throws Exception {
        mayCommit.release(3);
        Command rider = Command.newBuilder()
                .setBody(ByteString.copyFromUtf8("rider"))
                .setRidesAlong(true)
                .build();
        MonotonicClock companyComes = new MonotonicClock() {
            @Override
            public long nanos() {
                return System.nanoTime();
            }

            @Override
            public void sleep(Duration time) {}

            @Override
            public void sleepUntilDone(CompletableFuture<?> future, Duration time) {
                assertThat(logged).isEmpty();
                assertThatCode(() -> propose("next", Duration.ofMinutes(1))).doesNotThrowAnyException();
            }
        };

        var _ = proposer.propose(rider, Deadline.after(companyComes, Duration.ofMinutes(1)));
        assertThat(logged).containsExactly("rider", "next");
        assertThat(begun.drainPermits()).isOne();

        var _ = proposer.propose(rider, Deadline.after(Duration.ofMinutes(1)));
        assertThat(begun.drainPermits()).isOne();
    }

    private String propose(String body, Duration patience) throws NotApplied, OutcomeUnknown {
        Command command =
                Command.newBuilder().setBody(ByteString.copyFromUtf8(body)).build();
        return proposer.propose(command, Deadline.after(patience)).getResult().toStringUtf8();
    }
}
