package dev.driftwood.invocation.attempt;

import static dev.driftwood.continuation.RunSupervisor.HEAP_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.object.ObjectName;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store here has no objects, and notes what it is asked. */
class OverlaidEffectsTest {

    private static final Outcome SUCCESS = new Outcome.Succeeded("", "");

    private final AttemptTrace.Stop here = new AttemptTrace.Stop("s0", new FunctionProfiles());
    private final List<String> asked = new ArrayList<>();
    private final List<LockAnswer<KeyState>> refusals = new ArrayList<>();
    private final Set<KeyHash> slowKeys = new HashSet<>();
    private long nextVersion = 1;
    private final Budget budget = new Budget("functions", 100 << 20);
    private final StoreEffects store = new StoreEffects(
            (ObjectCalls) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectCalls.class, Commits.class},
                    (proxy, method, arguments) -> {
                        if (List.of("bucketExists", "renewTurn").contains(method.getName())) {
                            return true;
                        }
                        if (method.getName().equals("commits")) {
                            return proxy;
                        } else if (method.getName().equals("bucketId")) {
                            return 1L;
                        }
                        asked.add(method.getName() + " " + arguments[0]);
                        var absent = new KeyState(Optional.empty(), new KeyStamp(0, false, nextVersion));
                        return switch (method.getName()) {
                            case "joinAppends" ->
                                new LockAnswer.Granted<>(new AppendPosition(new KeyStamp(6, true, 7), 60, true));
                            case "upload" ->
                                new ContentPiece.Uploaded(
                                        ByteString.copyFromUtf8("ticket"), ((ByteString) arguments[1]).size());
                            case "lookUpInTurn" ->
                                refusals.isEmpty() ? new LockAnswer.Granted<>(absent) : refusals.removeFirst();
                            default -> absent;
                        };
                    }),
            LookUps.breakerWithASlowShardFor(slowKeys),
            budget);
    private Attempt attempt = Attempt.beginEarly(Request.getDefaultInstance(), here);

    @Test
    void aBlindWriteAsksTheStoreNothingAndTravels() throws Exception {
        perform(put("box/out", 1000));
        attempt = Attempt.unpack(attempt.pack(), 1, here);

        assertThat(asked).isEmpty();
        assertThat(perform(new Effect.Stat("box/out"))).isEqualTo(new EffectAnswer.Found(1, 1000));
    }

    @Test
    void largeWritesAreUploadedSoThatTheAttemptStaysSmall() throws Exception {
        for (int i = 0; i < 8; i++) {
            perform(put("box/" + i, 400 << 10));
        }

        assertThat(asked).hasSize(6).allMatch(call -> call.startsWith("upload "));
        assertThat(attempt.pack().getSerializedSize()).isLessThan(1 << 20);
        assertThat(attempt.canTravel()).isTrue();
    }

    @Test
    void smallWritesArePaidForUntilTheRunIsOverAndTooManyKeepItFromMoving(@TempDir Path folder) throws Exception {
        try (var pool = new GuestMemoryPool(budget, new SpillFolder(folder, 0), () -> () -> {});
                GuestMemoryLease lease = pool.newLease(0, attempt::heapBytes)) {
            attempt.useMemoryLease(lease);
            for (int i = 0; i < 300; i++) {
                perform(put("box/" + i, 10_000));
            }
            assertThat(budget.usedBytes() / HEAP_WEIGHT / 300).isBetween(10_000L, 10_300L);
            assertThat(attempt.canTravel()).isFalse();

            attempt.restart(attempt.request());

            assertThat(budget.usedBytes()).isZero();
        }
    }

    @Test
    void aFirstRunQueuesOnlyAtTheWritesWhoseNumbersItIsTold() throws Exception {
        here.habits().learnThatItGoesOnAfterAppending("");
        perform(new Effect.Open("box/source"));
        perform(new Effect.Append("box/log", ByteString.EMPTY, false));
        attempt = Attempt.unpack(attempt.pack(), 1, here);
        perform(new Effect.Append("box/other", ByteString.EMPTY, false));
        attempt.turns().endAll(store);

        assertThat(asked)
                .containsExactly(
                        "lookUp box/source",
                        "lookUpInTurn box/log",
                        "lookUpInTurn box/other",
                        "endTurn box/log",
                        "endTurn box/other");
    }

    @Test
    void aLaterRunQueuesForAllThatItHasLostButNotForAnInput() throws Exception {
        for (String key : List.of("box/z", "box/a")) {
            perform(new Effect.Open(key));
            perform(put(key, 1));
        }
        for (String lost : List.of("box/z", "box/a", "box/source")) {
            attempt.turns().noteLost(lost, attempt.overlay().commits(SUCCESS));
        }
        attempt.restart(attempt.request());
        asked.clear();

        perform(new Effect.Open("box/source"));
        perform(new Effect.Open("box/z"));

        assertThat(asked).containsExactly("lookUp box/source", "lookUpInTurn box/a", "lookUpInTurn box/z");
    }

    @Test
    void aRunThatWouldReadAPredictedVersionIsRunAgainWithATurnOfItsOwn() throws Exception {
        var append = new Effect.Append("box/log", ByteString.copyFromUtf8("x"), false);
        assertThat(perform(append)).isEqualTo(new EffectAnswer.Written(7, 61));

        assertThatThrownBy(() -> perform(new Effect.Read("box/log", 7, 0, 61, 61)))
                .isInstanceOf(RerunException.class);
        attempt.turns().endAll(store);
        attempt.restart(attempt.request());

        assertThat(perform(append)).isEqualTo(new EffectAnswer.Written(1, 1));
        assertThat(asked).contains("lookUpInTurn box/log");
    }

    @Test
    void aRunGivesItsTurnsBackWhileItQueuesAndThenGoesOn() throws Exception {
        perform(told("box/a"));
        asked.clear();
        refusals.add(new LockAnswer.Queued<>(false));

        perform(told("box/busy"));

        assertThat(asked)
                .containsExactly(
                        "lookUpInTurn box/busy", "endTurn box/a", "lookUpInTurn box/busy", "lookUpInTurn box/a");
    }

    @Test
    void aRunThatIsNextKeepsItsTurnsAndRenewsThem() throws Exception {
        perform(told("box/a"));
        asked.clear();
        refusals.add(new LockAnswer.Queued<>(true));

        perform(told("box/busy"));

        assertThat(asked).containsExactly("lookUpInTurn box/busy", "lookUpInTurn box/a", "lookUpInTurn box/busy");
    }

    @Test
    void aRunThatQueuesForLongSaysSoAndKeepsWhatItHasComputed() throws Exception {
        List<String> longWaits = new ArrayList<>();
        attempt.reportLongWaitsTo(longWaits::add);
        refusals.addAll(Collections.nCopies(45, new LockAnswer.Queued<>(false)));

        perform(told("box/busy"));

        assertThat(attempt.holdsTurn()).isTrue();
        assertThat(longWaits).containsExactly("box/busy", "box/busy");
    }

    @Test
    void aRunWhoseKeyChangedWhileItQueuedIsRunAgainAndTakesAllItsTurnsAtOnce() throws Exception {
        perform(told("box/a"));
        refusals.add(new LockAnswer.Queued<>(false));
        nextVersion++;

        assertThatThrownBy(() -> perform(told("box/busy"))).isInstanceOf(RerunException.class);
        attempt.turns().endAll(store);
        attempt.restart(attempt.request());
        assertThat(attempt.waitsForKey())
                .as("it must not be accepted between its runs")
                .isTrue();
        asked.clear();
        perform(told("box/a"));

        assertThat(asked).containsExactly("lookUpInTurn box/a", "lookUpInTurn box/busy");
        assertThat(attempt.waitsForKey()).isFalse();
    }

    @Test
    void aRunDoesNotCommitAKeyThatARivalHasChanged() throws Exception {
        perform(new Effect.Open("box/busy"));
        perform(put("box/busy", 1));
        nextVersion++;

        assertThatThrownBy(() -> attempt.turns().takeForCommit(attempt.overlay().commits(SUCCESS), store))
                .isInstanceOf(RerunException.class);
    }

    @Test
    void severalBlindPutsQueueAtEachOfTheirKeysAndOneDoesNot() throws Exception {
        perform(put("box/z", 1));
        attempt.turns().takeForCommit(attempt.overlay().commits(SUCCESS), store);
        assertThat(asked).isEmpty();

        perform(put("box/a", 1));
        attempt.turns().takeForCommit(attempt.overlay().commits(SUCCESS), store);
        assertThat(asked).containsExactly("lookUpInTurn box/z", "lookUpInTurn box/a");
    }

    @Test
    void aLaterRunHasTheTurnOfAKeyThatItHasLostBeforeItListsThat() throws Exception {
        perform(new Effect.Open("box/a"));
        perform(put("box/a", 1));
        attempt.turns().noteLost("box/a", attempt.overlay().commits(SUCCESS));
        asked.clear();

        attempt.turns().beforeListing("other/", store);
        assertThat(asked).isEmpty();
        attempt.turns().beforeListing("box/", store);
        assertThat(asked).containsExactly("lookUpInTurn box/a");
    }

    @Test
    void aRunWhoseHomeIsSlowTakesNoTurnOrPlaceAtAQuickKey() {
        slowKeys.add(home());

        assertThatThrownBy(() -> perform(told("box/a"))).isInstanceOf(ShardUnavailable.class);
        assertThatThrownBy(() -> perform(new Effect.Append("box/log", ByteString.copyFromUtf8("x"), false)))
                .isInstanceOf(ShardUnavailable.class);
        assertThat(asked).isEmpty();
    }

    @Test
    void aRunThatHoldsAQuickKeyDoesNotCommitToASlowShard() throws Exception {
        slowKeys.add(KeyHash.of("box/slow"));
        perform(told("box/a"));
        perform(put("box/slow", 1));

        assertThatThrownBy(() -> attempt.turns().takeForCommit(attempt.overlay().commits(SUCCESS), store))
                .isInstanceOf(ShardUnavailable.class);
    }

    @Test
    void outputsThatAreOnlyReplacedAreCommittedToSlowAndQuickShardsAlike() throws Exception {
        slowKeys.addAll(List.of(home(), KeyHash.of("box/slow")));
        perform(put("box/a", 1));
        perform(put("box/slow", 1));

        attempt.turns().takeForCommit(attempt.overlay().commits(SUCCESS), store);

        assertThat(asked).containsExactly("lookUpInTurn box/a", "lookUpInTurn box/slow");
    }

    @Test
    void aRunTakesAFreeTurnAtASlowKeyButDoesNotQueueThere() throws Exception {
        slowKeys.addAll(List.of(KeyHash.of("box/free"), KeyHash.of("box/busy")));
        perform(told("box/free"));
        refusals.add(new LockAnswer.Queued<>(false));

        assertThatThrownBy(() -> perform(told("box/busy"))).isInstanceOf(ShardUnavailable.class);
    }

    @Test
    void whereAllShardsAreSlowARunQueuesAsUsual() throws Exception {
        slowKeys.addAll(List.of(home(), KeyHash.of("box/busy")));
        refusals.add(new LockAnswer.Queued<>(false));

        assertThat(perform(told("box/busy"))).isInstanceOf(EffectAnswer.Written.class);
    }

    @Test
    void aRunThatWasHeldBackLooksItsOutputUpFirstAndThenQueuesForIt() throws Exception {
        for (int run = 0; run < 2; run++) {
            perform(put("box/summary", 1));
            new AttemptReadSet(attempt, attempt.overlay().commits(SUCCESS), store)
                    .noteHeldBackAt(ObjectName.parse("box/summary"));
            attempt.restart(attempt.request());
            attempt = Attempt.unpack(attempt.pack(), 1, here);

            AttemptReadSet.beforeReading(attempt, store);
            AttemptReadSet.beforeReading(attempt, store);
        }

        assertThat(asked).containsExactly("lookUp box/summary", "lookUpInTurn box/summary", "lookUp box/summary");
    }

    private KeyHash home() {
        return InvocationIds.homeOf(attempt.request().getId());
    }

    private EffectAnswer perform(Effect effect) throws Exception {
        try (ReadBuffer buffer = store.bufferFor(attempt)) {
            return new PipelinedAppendEffects(attempt, new OverlaidEffects(attempt, Grants.ALL, store))
                    .perform(effect, new Reserving(RunSupervisor.UNBOUNDED, 0), buffer);
        }
    }

    private static Effect.Write told(String key) {
        return new Effect.Write(key, ByteString.EMPTY, new Condition.Always());
    }

    private static Effect.Write put(String key, int bytes) {
        return new Effect.Write(
                key, ByteString.copyFrom(new byte[bytes]), new Condition.Always(), Optional.empty(), true, false);
    }
}
