package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Heap;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.home.AbortProtocol;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.ObjectCalls;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What an attempt and a dry run report of a function's writes. No guest code runs here. */
class CountedWritesTest {
    private static final AttemptTrace.Stop HERE = new AttemptTrace.Stop("s0", new FunctionProfiles());
    private static final Request REQUEST = Request.newBuilder().setId("id").build();

    /** It fails the test if anything is written to it. */
    private final ObjectCalls objects = LookUps.thatFirst(_ -> {});

    private long now;
    private int turns;

    @Test
    void anAttemptThatStopsAtAShardTellsHomeHowManyConditionsFailedEvenAfterItHasTravelled() throws Exception {
        HomeClient homes = new MemoryHome().homes();
        Attempt attempt = Attempt.begin(
                new PendingSubmission(homes, REQUEST, () -> Duration.ZERO)
                        .acceptFirst()
                        .orElseThrow(),
                HERE);
        for (Answer answer : List.of(
                new Answer.ConditionFailed(),
                new Answer.Missing(),
                new Answer.Written(1, 0),
                new Answer.ConditionFailed())) {
            var _ = attempt.history().answer(() -> answer);
        }

        new Steps(homes, (_, _) -> Optional.empty(), new AbortProtocol(homes, objects))
                .block(attempt, Blocked.getDefaultInstance());

        assertThat(failedConditionsAt(homes)).isEqualTo(2);
        assertThat(new History(attempt.history().pack()).failedConditions()).isEqualTo(2);
    }

    @Test
    void aDryRunCountsACallsWritesAndMakesNone() {
        assertThat(count(9, Duration.ZERO)).hasValue(9);
    }

    @Test
    void itStopsAtTheLimit() {
        assertThat(count(1000, Duration.ZERO)).isEmpty();
        assertThat(turns).isEqualTo(10);
    }

    @Test
    void orWhenItsTimeIsUp() {
        assertThat(count(9, Duration.ofSeconds(1))).isEmpty();
        assertThat(turns).isEqualTo(2);
    }

    private static int failedConditionsAt(HomeClient homes) throws HomeUnreachable {
        return homes.find("id").orElseThrow().getBlocked().getFailedConditions();
    }

    private OptionalLong count(int writes, Duration eachTurn) {
        GuestExecutor workers = (_, _) -> {
            now += eachTurn.toNanos();
            return turns++ < writes
                    ? new Heap(0, Duration.ZERO)
                            .at(new Effect.Write("test/key", ByteString.EMPTY, new Condition.Always()))
                    : new Step.Finished(
                            new Outcome.Succeeded("", ""), new ResourceUsage(Duration.ZERO, 0, 0, List.of()));
        };
        var session = (ContinuationCopier.Session) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ContinuationCopier.Session.class},
                (_, method, _) -> method.getName().equals("tryKeep") ? true : null);
        var store = new StoreEffects(objects, LookUps.breakerOfOneHealthyShard(), new Budget("reads", 0));
        return new DryRun((_, _) -> session, store, workers, () -> Duration.ofSeconds(1), () -> now)
                .countWrites(Attempt.beginEarly(REQUEST, HERE), 10);
    }
}
