package dev.driftwood.invocation.attempt;

import static dev.driftwood.invocation.attempt.AttemptsAtKeys.firstTurnOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.KeyLock.Activity;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AttemptLocksTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void aCallThatHasLostAnAttemptAsksForLongerTurns(int attempts, boolean isLonger) {
        Verdict granted = Verdict.newBuilder()
                .setEntry(Entry.newBuilder().setAttempts(attempts))
                .build();

        Attempt attempt = Attempt.begin(granted, new AttemptTrace.Stop("s0", new FunctionProfiles()));

        assertThat(firstTurnOf(attempt).hasLost()).isEqualTo(isLonger);
    }

    /** An invocation's id leads to its home, as a key does to its shard. */
    @ParameterizedTest
    @ValueSource(strings = {"id", "box/output"})
    void aCommitKeepsNoHealthyKeyWhileItWaitsForAShardThatIsDown(String needed) {
        Set<KeyHash> dead = new HashSet<>();
        List<Activity> reports = new ArrayList<>();
        var objects = (ObjectCalls) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectCalls.class}, (_, method, arguments) -> {
                    if (method.getName().equals("renewTurn")) {
                        reports.add((Activity) arguments[2]);
                    }
                    return AttemptsAtKeys.GRANTED;
                });
        var store = new StoreEffects(objects, LookUps.breakerWithADeadShardFor(dead), new Budget("reads", 1 << 20));
        Attempt attempt = AttemptsAtKeys.of(Request.newBuilder().setId("id").build());
        var appended =
                Optional.of(Content.newBuilder().setStart(Content.Start.STORED).build());
        attempt.turns()
                .takeForCommit(
                        List.of(
                                new KeyCommit(
                                        "box/shared", Optional.of(StoredKey.getDefaultInstance()), appended, 0, false),
                                new KeyCommit("box/output", Optional.empty(), appended, 0, false)),
                        store);

        attempt.extendTurns();
        dead.add(KeyHash.of(needed));
        attempt.extendTurns();

        assertThat(reports)
                .as("of both its turns")
                .containsExactly(Activity.COMMITTING, Activity.COMMITTING, Activity.ALIVE, Activity.ALIVE);
    }
}
