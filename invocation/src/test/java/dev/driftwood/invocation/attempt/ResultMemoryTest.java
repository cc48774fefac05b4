package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.host.CompletionNotifier;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.KeyHash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultMemoryTest {
    private static final Step.Finished LARGE = printing(250_000);

    private final Budget budget = new Budget("functions", 100 << 20);
    private final GuestMemoryPool pool;

    ResultMemoryTest(@TempDir Path folder) throws IOException {
        pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {});
    }

    @AfterEach
    void close() {
        pool.close();
    }

    @Test
    void aResultThatWaitsForItsCommitIsPaidFor() {
        Attempt attempt = lodged();

        assertThat(turn(attempt, LARGE)).isEqualTo(LARGE);

        Ending ending = attempt.ending(LARGE.outcome());
        assertThat(budget.usedBytes()).as("paid for the result").isGreaterThanOrEqualTo(ending.getSerializedSize());
        attempt.lodger().orElseThrow().close();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void withoutRoomALargeResultIsDroppedAndASmallOneKept() {
        try (var _ = budget.tryTake(budget.capacityBytes()).orElseThrow()) {
            assertThat(turn(lodged(), LARGE)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
            assertThat(turn(lodged(), printing(1000))).isEqualTo(printing(1000));
        }
    }

    @Test
    void newCallsAreRefusedWhileThereIsStillRoomForTheResultsOfAcceptedOnes() {
        while (budget.usedBytes() < budget.capacityBytes() / 2) {
            long before = budget.usedBytes();
            assertThat(turn(lodged(), LARGE)).isEqualTo(LARGE);
            assertThat(budget.usedBytes()).isGreaterThan(before);
        }
        Attempt last = lodged();
        assertThat(turn(last, LARGE)).isEqualTo(LARGE);
        var memory = new AttemptMemory(last);

        assertThatCode(memory::refuseIfShort).isInstanceOf(ShardUnavailable.class);
        last.acceptedAs(new InvocationNumber(new KeyHash(0), 1, 1));
        assertThatCode(memory::refuseIfShort).doesNotThrowAnyException();
    }

    @Test
    void aResultThatWaitsForItsClientsThreadIsPaidFor() throws IOException {
        Request request =
                Request.newBuilder().setGateway(LoneTransport.SELF.toString()).build();
        Entry ended = Entry.newBuilder()
                .setRequest(request)
                .setEnding(Ending.newBuilder().setResult("x".repeat(20_000)))
                .build();
        try (Transport transport = LoneTransport.open()) {
            var sends = new WaitingSends(new MemoryHome().homes(), budget, MonotonicClock.SYSTEM, Runnable::run);
            var notifier = new CompletionNotifier(transport, sends::deliver);
            var send = new PendingSubmission(new MemoryHome().homes(), request, () -> Duration.ZERO);
            try (WaitingSends.Waiter waiter = sends.expect(send)) {
                Deadline.after(Duration.ofMinutes(1)).await(() -> {
                    notifier.announce(ended);
                    return waiter.await(Deadline.after(Duration.ofSeconds(1))).isPresent();
                });

                assertThat(budget.usedBytes()).isGreaterThanOrEqualTo(ended.getSerializedSize());
            }
            assertThat(budget.usedBytes()).isZero();
        }
    }

    private Attempt lodged() {
        Attempt attempt = AttemptsAtKeys.fresh();
        attempt.useMemoryLease(pool.newLease(0, attempt::heapBytes));
        return attempt;
    }

    @SuppressWarnings("NullAway") // A turn needs only the executor.
    private static Step turn(Attempt attempt, Step step) {
        return new EffectHandler(null, null, (_, guest) -> guest.get(), null, null, null, null, null)
                .turn(attempt, () -> step);
    }

    private static Step.Finished printing(int chars) {
        return new Step.Finished(
                new Outcome.Succeeded("\ufffd".repeat(chars), ""), new ResourceUsage(Duration.ZERO, 0, 0, List.of()));
    }
}
