package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.Usage;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.home.Closing;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.Homes;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.Send;
import dev.driftwood.invocation.placement.Habits;
import dev.driftwood.invocation.placement.Journey;
import dev.driftwood.invocation.placement.Place;
import dev.driftwood.invocation.placement.Placement;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.WriteResult;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The budget's clock stands still, and so do the writes until a test lets them go. No guest code runs here. */
class WriteGateTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Journey.Stop HERE = new Journey.Stop("s0", new Habits());
    private static final Usage NO_USAGE = new Usage(Duration.ZERO, 0, 0, List.of());

    private final Homes homes = new MemoryHome().homes();
    private final AtomicLong now = new AtomicLong();
    private final WriteBudget budget = new WriteBudget(now::get);
    private final WriteGate gate = new WriteGate("s0", budget, (_, _) -> {});
    private final CompletableFuture<WriteResult> saved = new CompletableFuture<>();
    private final AtomicInteger writesBegun = new AtomicInteger();
    private final AtomicLong dryRunNanos = new AtomicLong();
    private long dryRunStepNanos;
    private final AtomicInteger copies = new AtomicInteger();
    private final List<Attempt> shipped = new ArrayList<>();

    @AfterEach
    void letWritesGo() {
        saved.complete(new WriteResult.Written(1, 0, ""));
    }

    /** Each has been accepted, as is one that reads for a while before it writes. */
    @Test
    void ofABurstOfLongCallsNoMoreBeginToWriteThanCanEndAndTheRestFollow() throws HomeUnreachable {
        List<Attempt> burst = new ArrayList<>(List.of(accepted("first", Duration.ZERO)));
        List<CompletableFuture<Optional<Entry>>> runs = new ArrayList<>(List.of(start(burst.getFirst(), 200)));
        await(() -> writesBegun.get() == 1);
        for (int call = 1; call < 30; call++) {
            burst.add(accepted("call-" + call, Duration.ZERO));
            runs.add(start(burst.getLast(), 200));
        }

        await(() -> writesBegun.get()
                        + burst.stream().filter(Attempt::isWaitingToWrite).count()
                == 30);
        assertThat(writesBegun).hasValue(1);

        letWritesGo();
        assertThat(runs)
                .allSatisfy(run -> assertThat(endOf(run).getWritesCount()).isEqualTo(200));
    }

    @Test
    void aCallThatIsAloneIsNotRunDry() throws HomeUnreachable {
        letWritesGo();

        assertThat(endOf(start(accepted("one", Duration.ZERO), 200)).getWritesCount())
                .isEqualTo(200);
        assertThat(endOf(start(accepted("two", Duration.ZERO), 200)).getWritesCount())
                .isEqualTo(200);
        assertThat(copies).hasValue(0);
    }

    @Test
    void aShortCallOfTheSameFunctionPassesThoseThatWait() throws HomeUnreachable {
        fillTheBudget();
        Attempt waits = accepted("long", Duration.ZERO);
        var isOver = new AtomicBoolean();
        waits.cancelledWhen(isOver::get);
        var _ = start(waits, 200);
        await(() -> !gate.crowdedCodes().isEmpty());

        assertThat(endOf(start(accepted("short", Duration.ZERO), 10)).getWritesCount())
                .isEqualTo(10);
        isOver.set(true);
    }

    @Test
    void aShortCallThatIsAcceptedIsNeverFailedByAForecast() throws HomeUnreachable {
        for (int call = 0; call < 100; call++) {
            fillTheBudget();
        }

        assertThat(endOf(start(accepted("short", Duration.ofSeconds(17)), 10)).getWritesCount())
                .isEqualTo(10);
    }

    @Test
    void aCallThatFindsNoRoomInTimeFailsWithoutAWrite() throws HomeUnreachable {
        fillTheBudget();

        Entry ended = endOf(start(accepted("late", Duration.ofSeconds(17)), 200));

        assertThat(ended.getEnding().getFault().getCode()).isEqualTo("timed_out");
        assertThat(ended.getEnding().getFault().getOfFunction()).isFalse();
        assertThat(writesBegun).hasValue(0);
    }

    @Test
    void aLongCallDoesNotPassForAShortOneWhenOverloadSlowsItsDryRun() throws HomeUnreachable {
        dryRunStepNanos = Duration.ofSeconds(1).toNanos();
        fillTheBudget();

        assertThat(endOf(start(accepted("late", Duration.ofSeconds(17)), 200)).getWritesCount())
                .isZero();
    }

    @Test
    void aCallThatFindsRoomWhenItCouldNoLongerEndInTimeFailsWithoutAWrite() throws HomeUnreachable {
        long other = budget.take(5000);
        letWritesGo();
        var run = start(accepted("late", Duration.ofSeconds(8)), 200);
        await(() -> !gate.crowdedCodes().isEmpty());

        for (int write = 0; write < 100; write++) {
            now.addAndGet(Duration.ofMillis(60).toNanos());
            budget.noteWrite(other);
        }
        budget.release(other);

        assertThat(endOf(run).getEnding().getFault().getCode()).isEqualTo("timed_out");
        assertThat(writesBegun).hasValue(0);
    }

    @Test
    void suchAFailureSparesARivalThatHasBegun() throws HomeUnreachable {
        fillTheBudget();
        Attempt late = accepted("late", Duration.ofSeconds(17));
        var _ = homes.intend(
                late.number(), 0, Intent.newBuilder().setKey("test/key").build());

        assertThat(start(late, 200)).succeedsWithin(PATIENCE).isEqualTo(Optional.empty());

        Entry entry = homes.find("late").orElseThrow();
        assertThat(entry.hasClosing() || entry.hasEnding()).isFalse();
    }

    @Test
    void aSendThatIsRefusedWhileItWaitsLeavesNothing() throws HomeUnreachable {
        fillTheBudget();
        Attempt early = Attempt.beginEarly(request("early"), HERE);
        var isRefused = new AtomicBoolean();
        early.cancelledWhen(isRefused::get);
        var run = start(early, 200);
        await(early::isWaitingToWrite);

        isRefused.set(true);

        assertThat(run).succeedsWithin(PATIENCE).isEqualTo(Optional.empty());
        assertThat(homes.find("early")).isEmpty();
        assertThat(writesBegun).hasValue(0);
    }

    @Test
    void aCallThatMovesKeepsItsShareUntilItEndsElsewhere() throws HomeUnreachable {
        letWritesGo();
        Placement leavesAfterAWrite =
                (_, _, _) -> writesBegun.get() == 0 ? Place.HERE : new Place.At(new NodeId("s1", 1));
        assertThat(handler(gate, leavesAfterAWrite).run(accepted("moves", Duration.ZERO), writes(200)))
                .isEmpty();
        assertThat(budget.fits(200)).isFalse();

        var elsewhere = new WriteGate("s1", new WriteBudget(() -> 0), (_, progress) -> gate.hear(progress));
        assertThat(handler(elsewhere, (_, _, _) -> Place.HERE).run(shipped.getFirst(), writes(1)))
                .isPresent();
        assertThat(budget.fits(200)).isTrue();
    }

    private void fillTheBudget() {
        var _ = budget.take(5000);
        letWritesGo();
    }

    private Attempt accepted(String id, Duration age) throws HomeUnreachable {
        Verdict.Builder granted =
                new Send(homes, request(id), () -> Duration.ZERO).acceptFirst().orElseThrow().toBuilder();
        granted.getEntryBuilder().setAgeMillis(age.toMillis());
        return Attempt.begin(granted.build(), HERE);
    }

    private static Request request(String id) {
        Request.Builder request = Request.newBuilder().setId(id);
        request.getCodeBuilder().getLimitsBuilder().setCpuMillis(10_000);
        return request.build();
    }

    private CompletableFuture<Optional<Entry>> start(Attempt attempt, int writes) {
        return CompletableFuture.supplyAsync(
                () -> handler(gate, (_, _, _) -> Place.HERE).run(attempt, writes(writes)), Thread::startVirtualThread);
    }

    private static Entry endOf(CompletableFuture<Optional<Entry>> run) {
        assertThat(run).succeedsWithin(PATIENCE);
        return run.join().orElseThrow();
    }

    private static void await(BooleanSupplier condition) {
        Deadline deadline = Deadline.after(PATIENCE);
        deadline.await(condition);
        assertThat(deadline.hasPassed()).isFalse();
    }

    private EffectHandler handler(WriteGate through, Placement placement) {
        var calls = (ObjectCalls)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectCalls.class}, (_, _, _) -> {
                    writesBegun.incrementAndGet();
                    return saved.join();
                });
        var store = new StoreEffects(calls, LookUps.breakerOfOneHealthyShard(), new Budget("reads", 0));
        Workers workers = (_, guest) -> guest.get();
        return new EffectHandler(
                placement,
                (_, attempt, _) -> shipped.add(Attempt.unpack(attempt.pack(), 1, HERE)),
                workers,
                store,
                new CommitProtocol(store, new Steps(homes, (_, _) -> Optional.empty(), new Closing(homes, calls))),
                new DryRun(
                        (_, _) -> new Copies(),
                        store,
                        workers,
                        () -> Duration.ZERO,
                        () -> dryRunNanos.addAndGet(dryRunStepNanos)),
                through,
                new Forks((TaskRunner) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {TaskRunner.class}, (_, _, _) -> "unused")),
                (_, _, _) -> {},
                new CapturedOutputs((_, _) -> false));
    }

    private static Step writes(int count) {
        return count == 0
                ? new Step.Finished(new Outcome.Succeeded("", ""), NO_USAGE)
                : new Step.Yielded(
                        new Effect.Write("test/key", ByteString.EMPTY, new Condition.Always()), new Writes(count));
    }

    private final class Copies implements ContinuationCopier.Session {
        @Override
        public Step copy(Continuation rest) {
            copies.incrementAndGet();
            return writes(((Writes) rest).count());
        }

        @Override
        public Supplier<Step> starter() {
            throw new AssertionError("only continuations are copied");
        }

        @Override
        public boolean tryKeep(long bytes) {
            return true;
        }

        @Override
        public void close() {}
    }

    /** A function with so many writes to make, the pending one included. */
    private record Writes(int count) implements Continuation {
        @Override
        public Step resume(Answer answer) {
            return writes(count - 1);
        }

        @Override
        public Usage usage() {
            return NO_USAGE;
        }

        @Override
        public long estimatedBytes() {
            return 0;
        }

        @Override
        public long residentBytes() {
            return 0;
        }

        @Override
        public int encodedBytes() {
            return 0;
        }

        @Override
        public void encodeTo(MemorySegment target) {}

        @Override
        public void close() {}
    }
}
