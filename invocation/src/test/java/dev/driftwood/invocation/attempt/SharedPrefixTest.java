package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.transport.Address;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Secret;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Inputs;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.Supervisor;
import dev.driftwood.continuation.Usage;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.Reserving;
import dev.driftwood.invocation.placement.Habits;
import dev.driftwood.invocation.placement.Journey;
import dev.driftwood.invocation.reuse.Reuse;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Observation;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Verdict;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharedPrefixTest {
    private static final NodeId SELF = new NodeId("s0", 1);
    private static final int SIGHTINGS_BEFORE_SHARING = 3;
    private static final Step FINISHED =
            new Step.Finished(new Outcome.Succeeded("done", ""), new Usage(Duration.ofSeconds(1), 1, 0, false));

    @Test
    void aRunThatListedNothingIsShared() throws Exception {
        assertThat(takenOverAfter(leader -> {}, attempt())).isPresent();
    }

    /** Nobody repeats a listing before taking a prefix, so one that followed a listing could be stale. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void aRunThatListedIsNotSharedEvenIfTheListingOutgrewItsHistory(int keys) throws Exception {
        var entry = new Answer.Listing.Entry("test/" + "k".repeat(1000), 1, 1);

        var listing = new Answer.Listing(Collections.nCopies(keys, entry));

        assertThat(takenOverAfter(leader -> list(leader, listing), attempt())).isEmpty();
    }

    @Test
    void aLeaderThatIsAbandonedDoesNotEndTheSharing() throws Exception {
        Followers toldTooSoon = (_, _, step) -> fail("the followers were told of " + step);

        assertThat(takenOverAfter(leader -> leader.share(Step.Abandoned.CANCELLED, toldTooSoon), attempt()))
                .isPresent();
    }

    @Test
    void aReplayTakesAPrefixOnlyIfThatSawWhatItsHomeRecorded() throws Exception {
        Intent sawNothing = Intent.newBuilder().setKey("test/out").build();
        Intent sawSomething = sawNothing.toBuilder()
                .addObservations(Observation.getDefaultInstance())
                .build();
        Attempt alike = attempt(sawNothing);

        assertThat(takenOverAfter(_ -> {}, alike)).isPresent();
        assertThat(alike.history().isReplaying()).isTrue();
        assertThat(takenOverAfter(_ -> {}, attempt(sawSomething))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "2000000, 2"})
    void theWriteAfterAPrefixIsKeptForTheNextFollowerOnlyWithinTheBudget(int writtenBytes, int restores)
            throws Exception {
        var write = new Effect.Append("test/out", ByteString.copyFrom(new byte[writtenBytes]));
        var function = new Writer(write, new AtomicInteger());
        try (var transport = transport()) {
            Reuse reuse = reuseOn(transport);
            Attempt leader = leaderOn(reuse);
            var land = Rpc.of("reuse.land", Lane.CONTINUATION, Prefix.parser(), Empty.parser());
            Prefix.Builder tiny =
                    Prefix.newBuilder().setWork(leader.workLed().orElseThrow()).setContinuation(ByteString.EMPTY);
            transport.call(SELF, land, tiny.build(), Deadline.after(Duration.ofMinutes(1)));

            for (int follower = 0; follower < 2; follower++) {
                assertThat(reuse.skipAhead(attempt(), true, function, Supervisor.UNBOUNDED))
                        .isPresent();
            }
        }

        assertThat(function.restores()).hasValue(restores);
    }

    private record Writer(Effect.Mutation write, AtomicInteger restores) implements LoadedFunction {
        @Override
        public Step start(Inputs inputs, Limits limits, Supervisor supervisor) {
            return new Step.Yielded(write, new Reserving(supervisor, 0));
        }

        @Override
        public Step restore(MemorySegment encoded, Supervisor supervisor) {
            restores.incrementAndGet();
            return new Step.Yielded(write, new Reserving(supervisor, 0));
        }

        @Override
        public Step restoreForAnother(MemorySegment encoded, long seed, Duration later, Supervisor supervisor) {
            return restore(encoded, supervisor);
        }
    }

    private interface Doings {
        void of(Attempt leader) throws Exception;
    }

    private static void list(Attempt leader, Answer.Listing listing) throws Exception {
        leader.history().note(new Effect.List("test/", "", 1000));
        leader.history().answer(() -> listing);
    }

    private static Optional<Step> takenOverAfter(Doings doings, Attempt follower) throws Exception {
        try (var transport = transport()) {
            Reuse reuse = reuseOn(transport);
            Attempt leader = leaderOn(reuse);
            doings.of(leader);
            leader.share(FINISHED, reuse);

            return skipAhead(reuse, follower);
        }
    }

    private static Transport transport() throws Exception {
        var anyPort = new Address("127.0.0.1", 0);
        var settings = new Transport.Settings(anyPort, anyPort, new Secret("known to this test alone"), 1 << 20);
        return new Transport(SELF, settings, _ -> Optional.empty(), new SimpleMeterRegistry());
    }

    private static Reuse reuseOn(Transport transport) {
        var store = new StoreEffects(
                LookUps.thatFirst(_ -> {}), LookUps.breakerOfOneHealthyShard(), new Budget("reads", 0));
        return new Reuse(true, 1 << 20, transport, store, new SimpleMeterRegistry());
    }

    private static Attempt leaderOn(Reuse reuse) throws Exception {
        for (int i = 1; i < SIGHTINGS_BEFORE_SHARING; i++) {
            skipAhead(reuse, attempt());
        }
        Attempt leader = attempt();
        skipAhead(reuse, leader);
        return leader;
    }

    private static Optional<Step> skipAhead(Reuse reuse, Attempt attempt) throws Exception {
        return reuse.skipAhead(
                attempt, !attempt.history().isReplaying(), Reserving.NEVER_RESTORED, Supervisor.UNBOUNDED);
    }

    private static Attempt attempt(Intent... recorded) {
        var granted = Verdict.newBuilder().addAllIntents(List.of(recorded));
        granted.getEntryBuilder().getRequestBuilder().setGateway(SELF.toString());
        return Attempt.begin(granted.build(), new Journey.Stop("s0", new Habits()));
    }
}
