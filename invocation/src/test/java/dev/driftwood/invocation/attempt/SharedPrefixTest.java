package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No guest code runs here. A test says what the leader came to, and sees who takes that over. */
@Timeout(60)
class SharedPrefixTest {
    private static final OwnInputQuery SIZE = new OwnInputQuery(OwnInputQuery.Kind.VALUE, "/size");
    private static final String ARGUMENTS = "{'size': 1, 'output': 'mine'}";
    private static final AttemptTrace.Stop HERE = new AttemptTrace.Stop("s0", new FunctionProfiles());
    private static final AtomicLong SEEDS = new AtomicLong();

    private final AtomicInteger lookUps = new AtomicInteger();
    private final Transport transport = LoneTransport.open();
    private final PrefixSharing sharing = new PrefixSharing(
            true,
            1 << 20,
            transport,
            new RenditionDependencies(
                    new StoreEffects(
                            LookUps.thatFirst(_ -> lookUps.incrementAndGet()),
                            LookUps.breakerOfOneHealthyShard(),
                            new Budget("reads", 0)),
                    _ -> Optional.empty()),
            new SimpleMeterRegistry());

    SharedPrefixTest() throws Exception {}

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void aRunIsSharedWithCallsThatDifferOnlyInWhatItNeverLookedAt() throws Exception {
        leader().share(finished(SIZE), sharing);

        assertThat(follows(attempt("{'size': 1, 'output': 'other'}"))).isTrue();
        assertThat(follows(attempt("{'size': 2, 'output': 'mine'}"))).isFalse();
    }

    @Test
    void aRunAsCheapAsAThumbnailOfAKeptIntermediateIsShared() throws Exception {
        var usage = new ResourceUsage(Duration.ofMillis(3), 1, 0, List.of(SIZE));
        leader().share(new Step.Finished(new Outcome.Succeeded("done", ""), usage), sharing);

        assertThat(follows(attempt())).isTrue();
    }

    @Test
    void aRunThatLookedAtEverythingIsSharedOnlyWithIdenticalCalls() throws Exception {
        leader().share(finished(OwnInputQuery.ALL_ARGUMENTS), sharing);

        assertThat(follows(attempt())).isTrue();
        assertThat(follows(attempt("{'size': 1, 'output': 'other'}"))).isFalse();
    }

    @Test
    void aRunThatLookedAtTheTimeIsNotShared() throws Exception {
        leader().share(finished(OwnInputQuery.ENTROPY), sharing);

        assertThat(follows(attempt())).isFalse();
    }

    @Test
    void onlyTheGrantsToReadKeepCallsApart() throws Exception {
        leader().share(finished(), sharing);

        assertThat(follows(attempt(new Grants(List.of("*"), List.of("mine/"))))).isTrue();
        assertThat(follows(attempt(new Grants(List.of("mine/"), List.of("*"))))).isFalse();
    }

    /** Nobody repeats a listing before taking a prefix, so one that followed a listing could be stale. */
    @Test
    void aRunThatListedIsNotShared() throws Exception {
        Attempt leader = leader();
        leader.overlay().reads().join(Reads.newBuilder().setHasListed(true).build());
        leader.share(finished(), sharing);

        assertThat(follows(attempt())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {LookUps.BUCKET_ID, LookUps.BUCKET_ID - 1})
    void aRunIsSharedOnlyWhileItsBucketsAreTheSame(long id) throws Exception {
        Attempt leader = leader();
        leader.overlay().reads().noteBucket("out", id);
        leader.share(finished(), sharing);

        assertThat(follows(attempt())).isEqualTo(id == LookUps.BUCKET_ID);
    }

    @Test
    void aLeaderThatIsAbandonedDoesNotEndTheSharing() throws Exception {
        Attempt leader = leader();
        leader.share(Step.Abandoned.CANCELLED, (_, _, step) -> fail("the followers were told of " + step));
        leader.share(finished(), sharing);

        assertThat(follows(attempt())).isTrue();
    }

    /** Otherwise it could overwrite what the run had read without that being checked. */
    @Test
    void whoeverTakesARunOverDependsOnWhatThatFound() throws Exception {
        Attempt leader = leader();
        open(leader, 0);
        leader.share(finished(), sharing);

        Attempt follower = attempt();
        assertThat(follows(follower)).isTrue();
        assertThat(follower.overlay().reads().sightings())
                .hasSize(1)
                .isEqualTo(leader.overlay().reads().sightings());
    }

    /** The store finds nothing, so a run that found the object is stale whenever its look-up is repeated. */
    @Test
    void aStaleRunServesOnlyThoseWhoWaitedBeforeItBegan() throws Exception {
        Attempt first = leader();
        List<Attempt> waiting = List.of(attempt(), attempt());
        List<Future<Boolean>> follow = waiting.stream().map(this::waitAs).toList();

        open(first, 1);
        first.share(finished(), sharing);
        while (follow.stream().noneMatch(Future::isDone)) {
            Thread.onSpinWait();
        }
        int next = follow.getFirst().isDone() ? 0 : 1;
        assertThat(follow.get(next).get()).isFalse();
        open(waiting.get(next), 2);
        waiting.get(next).share(finished(), sharing);

        assertThat(follow.get(1 - next).get()).isTrue();
        assertThat(follows(attempt())).isFalse();
    }

    /** Later arrivals will trust the second stretch, so its leader may not trust the first for having waited. */
    @Test
    void aLeaderRepeatsTheLookUpsOfAPrefixThatItWouldBuildOn() throws Exception {
        Attempt first = leader();
        List<Attempt> waiting = new ArrayList<>(List.of(attempt(), attempt(), attempt()));
        List<Future<Boolean>> started = waiting.stream().map(this::waitAs).toList();
        open(first, 1);
        first.share(finished(), sharing);
        while (started.stream().noneMatch(Future::isDone)) {
            Thread.onSpinWait();
        }
        Attempt second = waiting.remove(IntStream.range(0, started.size())
                .filter(i -> started.get(i).isDone())
                .findFirst()
                .orElseThrow());

        open(second, 2);
        second.share(new Step.Yielded(new Effect.Look(SIZE), new Computed()), sharing);
        for (Future<Boolean> each : started) {
            each.get();
        }

        assertThat(waiting)
                .map(each -> "leads " + each.workLed().isPresent() + ", builds on it "
                        + (each.journey().cpuNanos() > 0))
                .containsExactlyInAnyOrder("leads false, builds on it true", "leads true, builds on it false");
    }

    @Test
    void aCallThatArrivesAfterARunBeganRepeatsItsLookUps() throws Exception {
        Attempt leader = leader();
        open(leader, 0);
        leader.share(finished(), sharing);

        assertThat(follows(attempt())).isTrue();
        assertThat(lookUps).hasValue(1);
    }

    @Test
    void theLatePrefixOfAnEarlierAttemptIsNotTrustedForALaterOneOfTheSameSend() throws Exception {
        Attempt first = leader();
        open(first, 1);
        Attempt late = Attempt.unpack(first.pack(), 1, HERE);
        List<Future<Boolean>> follow = Stream.generate(() -> Attempt.beginEarly(first.request(), HERE))
                .limit(2)
                .map(this::waitAs)
                .toList();
        first.share(finished(), sharing);
        while (follow.stream().noneMatch(Future::isDone)) {
            Thread.onSpinWait();
        }

        late.share(finished(), sharing);

        for (Future<Boolean> each : follow) {
            assertThat(each.get()).isFalse();
        }
    }

    @Test
    void aRunThatIsTakenOverGoesOnWithTheInputsThatItWouldHaveBegunWith() throws Exception {
        leader().share(
                        new Step.Yielded(
                                new Effect.Write("test/out", ByteString.EMPTY, new Condition.Always()), new Computed()),
                        sharing);
        Attempt follower = attempt();
        RunInputs own = follower.inputs(true).reusing(false);
        List<Object> given = new ArrayList<>();
        var function = (LoadedFunction) Proxy.newProxyInstance(
                LoadedFunction.class.getClassLoader(), new Class<?>[] {LoadedFunction.class}, (_, _, arguments) -> {
                    given.add(arguments[1]);
                    return finished();
                });

        var _ = sharing.start(
                follower,
                true,
                new PrefixSharing.Runner(
                        function, RunSupervisor.UNBOUNDED, Supplier::get, () -> finished(), () -> own));

        assertThat(given).containsExactly(own);
    }

    /** A state that is worth sharing. */
    private record Computed() implements Continuation {
        @Override
        public Step resume(EffectAnswer answer) {
            throw new AssertionError("it has no code");
        }

        @Override
        public long estimatedBytes() {
            return 1;
        }

        @Override
        public int encodedBytes() {
            return 1;
        }

        @Override
        public void encodeTo(MemorySegment target) {}

        @Override
        public long residentBytes() {
            return 0;
        }

        @Override
        public ResourceUsage usage() {
            return new ResourceUsage(Duration.ofSeconds(1), 1, 0, List.of());
        }

        @Override
        public void close() {}
    }

    private static void open(Attempt attempt, long version) {
        var found = StoredKey.newBuilder()
                .setVersion(version)
                .setExists(version > 0)
                .setNextVersion(version + 1);
        attempt.overlay()
                .reads()
                .join(Reads.newBuilder()
                        .addSightings(
                                Sighting.newBuilder().setKey("test/source").setFirst(found))
                        .build());
    }

    private static Step finished(OwnInputQuery... looks) {
        return new Step.Finished(
                new Outcome.Succeeded("done", ""), new ResourceUsage(Duration.ofSeconds(1), 1, 0, List.of(looks)));
    }

    private Future<Boolean> waitAs(Attempt attempt) {
        var follows = new FutureTask<>(() -> follows(attempt));
        Thread follower = Thread.ofPlatform().start(follows);
        while (follower.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return follows;
    }

    private Attempt leader() throws Exception {
        while (true) {
            Attempt attempt = attempt();
            assertThat(follows(attempt)).isFalse();
            if (attempt.workLed().isPresent()) {
                return attempt;
            }
        }
    }

    /** An attempt that runs for itself comes to an effect, and one that takes a prefix over has finished. */
    private boolean follows(Attempt attempt) throws InterruptedException {
        var opens = new Step.Yielded(new Effect.Open("test/source"), new Reserving(RunSupervisor.UNBOUNDED, 0));
        var runner = new PrefixSharing.Runner(
                Reserving.NEVER_RESTORED, RunSupervisor.UNBOUNDED, _ -> opens, () -> opens, () -> attempt.inputs(true));
        return sharing.start(attempt, true, runner) instanceof Step.Finished;
    }

    private static Attempt attempt() {
        return attempt(ARGUMENTS, Grants.ALL);
    }

    private static Attempt attempt(String arguments) {
        return attempt(arguments, Grants.ALL);
    }

    private static Attempt attempt(Grants grants) {
        return attempt(ARGUMENTS, grants);
    }

    private static Attempt attempt(String arguments, Grants grants) {
        var granted = Verdict.newBuilder();
        granted.getEntryBuilder()
                .getRequestBuilder()
                .setGateway(LoneTransport.SELF.toString())
                .setSeed(SEEDS.incrementAndGet())
                .setArguments(arguments.replace('\'', '"'))
                .setCode(grants.applyTo(Code.getDefaultInstance()));
        return Attempt.begin(granted.build(), HERE);
    }
}
