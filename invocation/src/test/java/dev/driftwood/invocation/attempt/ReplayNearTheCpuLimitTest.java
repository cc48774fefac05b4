package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Heap;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.home.AbortProtocol;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.PlacementDecision;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.WriteResult;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A program closes {@code part}, computes for about all of its CPU time, and renames or removes the file. A run that is stopped
 * before that saves {@code part}. No guest code runs here: a test says what each of two attempts came to.
 */
class ReplayNearTheCpuLimitTest {
    private static final Duration LIMIT = Duration.ofSeconds(10);
    private static final Duration LESS = LIMIT.minusMillis(1);
    private static final Step SUCCESS =
            new Step.Finished(new Outcome.Succeeded("", ""), new ResourceUsage(LESS, 0, 0, List.of()));

    private final HomeClient homes = new MemoryHome().homes();

    @Test
    void aReplayThatGetsFurtherThanAStoppedRunFailsForTheLimit() throws HomeUnreachable {
        Entry ended = replay(saves("test/part", LIMIT), saves("test/whole", LESS));

        assertThat(ended.getEnding().getFault().getCode()).isEqualTo("cpu_limit");
        assertThat(ended.getWritesList()).extracting(AppliedWrite::getKey).containsExactly("test/part");
    }

    @Test
    void soDoesOneThatEndsWithoutSavingTheFile() throws HomeUnreachable {
        assertThat(codeOf(replay(saves("test/part", LIMIT), SUCCESS))).isEqualTo("cpu_limit");
    }

    @Test
    void soDoesOneThatIsStoppedWhereTheFirstRunWasNot() throws HomeUnreachable {
        assertThat(codeOf(replay(saves("test/whole", LESS), saves("test/part", LIMIT))))
                .isEqualTo("cpu_limit");
    }

    @Test
    void aReplayThatMakesTheSameWriteInTimeSucceeds() throws HomeUnreachable {
        Entry ended = replay(saves("test/part", LIMIT), saves("test/part", LESS));

        assertThat(ended.getEnding().hasFault()).isFalse();
        assertThat(ended.getWritesCount()).isOne();
    }

    @Test
    void runsThatDifferWithinTheLimitHaveDiverged() throws HomeUnreachable {
        assertThat(codeOf(replay(saves("test/part", LESS), saves("test/whole", LESS))))
                .isEqualTo("replay_diverged");
    }

    /** The first attempt is lost after its write. The second succeeds if it gets past its own. */
    private Entry replay(Step first, Step second) throws HomeUnreachable {
        Request.Builder request = Request.newBuilder().setId("id");
        request.getCodeBuilder().getLimitsBuilder().setCpuMillis(LIMIT.toMillis());
        Verdict accepted = new PendingSubmission(homes, request.build(), () -> Duration.ZERO)
                .acceptFirst()
                .orElseThrow();
        assertThat(run(accepted, first, Step.Abandoned.CANCELLED)).isEmpty();
        return run(homes.retry(InvocationNumber.of(accepted.getEntry()), 2, 0, Instant.EPOCH), second, SUCCESS)
                .orElseThrow();
    }

    private Optional<Entry> run(Verdict granted, Step step, Step afterIt) {
        ObjectCalls calls = always(ObjectCalls.class, new WriteResult.Written(1, 0, ""));
        var store = new StoreEffects(calls, LookUps.breakerOfOneHealthyShard(), new Budget("reads", 0));
        GuestExecutor workers = (_, _) -> afterIt;
        var handler = new EffectHandler(
                (_, _, _) -> PlacementDecision.HERE,
                (_, _, _) -> false,
                workers,
                store,
                new CommitProtocol(
                        store, new Steps(homes, (_, _) -> Optional.empty(), new AbortProtocol(homes, calls))),
                new DryRun(always(ContinuationCopier.class, "unused"), store, workers, () -> Duration.ZERO, () -> 0),
                new Forks(always(TaskRunner.class, "unused")),
                (_, _, _) -> {},
                new CapturedOutputs((_, _) -> false));
        Attempt attempt = Attempt.begin(granted, new AttemptTrace.Stop("s0", new FunctionProfiles()));
        attempt.journey().reached(step);
        return handler.run(attempt, step);
    }

    private static Step saves(String key, Duration cpu) {
        Continuation rest = new Heap(0, cpu);
        return new Step.Yielded(new Effect.Write(key, ByteString.EMPTY, new Condition.Always()), rest);
    }

    private static String codeOf(Entry ended) {
        return ended.getEnding().getFault().getCode();
    }

    private static <T> T always(Class<T> type, Object answer) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> answer));
    }
}
