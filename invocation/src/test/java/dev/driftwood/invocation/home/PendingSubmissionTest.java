package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.InlineEncoder;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends whose commands outlive their records. Each of them carries its function's only write, which is an append. */
class PendingSubmissionTest {
    private static final String OUTPUT = "test/output";
    private static final long NOON = 1_800_000_000_000L;
    private static final FirstStep WHOLE_CALL = FirstStep.newBuilder()
            .setEnd(Command.End.newBuilder()
                    .addKeys(PlannedKey.newBuilder().setName(OUTPUT))
                    .setChange(InlineEncoder.commandFor(InlineEncoder.append(OUTPUT, "x"))))
            .build();
    private static final FirstStep HELD_BACK =
            FirstStep.newBuilder().setBlocked(PendingSubmission.HELD_BACK).build();

    private final Home home = new Home();
    private final HomeClient homes = new HomeClient(home);
    private Duration now = Duration.ZERO;

    @Test
    void aCommandThatArrivesAgainAfterItsRecordHasExpiredWritesNothing() {
        send("id", NOON).claim(WHOLE_CALL);
        home.forgetWhatHasEnded();

        home.repeatEveryProposal();

        assertThat(home.writes()).isOne();
    }

    @Test
    void aSlowAcceptanceCountsAgainstTheLongestWaitButNotAgainstAShortOne() {
        PendingSubmission send = send("id", NOON);

        now = now.plusSeconds(7);

        assertThat(send.timeToWait(Duration.ofSeconds(30))).hasSeconds(23);
        assertThat(send.timeToWait(Duration.ofSeconds(2))).hasSeconds(2);
    }

    @Test
    void aGatewayThatIsPausedBeforeItRepeatsItsProposalDoesNotRunTheCallAgain() {
        home.pausesTheGatewayOnce = true;
        PendingSubmission send = send("id", NOON);

        send.claim(WHOLE_CALL);

        assertThat(home.writes()).isOne();
        assertThatThrownBy(send::verdict)
                .isInstanceOfSatisfying(
                        HomeUnreachable.class, e -> assertThat(e.mayApply()).isTrue());
    }

    @Test
    void aSendThatWasHeldUpDoesNotRunAfterItsResendHasRunAndBeenForgotten() {
        PendingSubmission heldUp = send("id", NOON);
        send("id", NOON + 1).claim(WHOLE_CALL);
        home.forgetWhatHasEnded();

        heldUp.claim(WHOLE_CALL);

        assertThat(home.writes()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 0, 60_000})
    void aCommandThatLiesInASocketDoesNotRunAfterItsResendHasRunAndBeenForgotten(long millisAhead) {
        home.holdsUpCommands = true;
        send("id", NOON + millisAhead).claim(WHOLE_CALL);
        home.holdsUpCommands = false;
        send("id", NOON + 1).claim(WHOLE_CALL);
        home.forgetWhatHasEnded();

        home.repeatEveryProposal();

        assertThat(home.writes()).isOne();
    }

    @Test
    void aResendThatLiesInASocketUntilTheRecordHasExpiredDoesNotRun() {
        var retention = new RecordRetention(RecordRetention.SHORTEST);
        for (long second = 1; second <= 3 * retention.periodsKept(); second++) {
            // Other calls keep the gateway's stamp fresh.
            send("other-" + second, NOON + 1000 * second)
                    .claim(FirstStep.newBuilder()
                            .setEnd(Command.End.getDefaultInstance())
                            .build());
            if (second == 1 || second == 1 + retention.length().toSeconds()) {
                home.holdsUpCommands = second > 1;
                send("id", NOON + 1000 * second).claim(WHOLE_CALL);
                home.holdsUpCommands = false;
            }
            home.endPeriod(retention.periodsKept());
            home.repeatEveryProposal();
        }

        assertThat(home.writes()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9})
    void aResendThatIsHeldUpForSecondsAtTheEndOfItsRecordsTimeDoesNotRun(int seconds) {
        var retention = new RecordRetention(RecordRetention.SHORTEST);
        IntConsumer pass = periods -> IntStream.range(0, periods).forEach(_ -> {
            home.endPeriod(retention.periodsKept());
            now = now.plus(retention.period());
        });
        send("id", NOON).claim(WHOLE_CALL);
        pass.accept(10);
        PendingSubmission resend = send("id", NOON + 1);
        home.beforeTheNextCommand = () -> pass.accept(seconds);

        resend.claim(WHOLE_CALL);

        assertThat(home.writes()).isOne();
    }

    @Test
    void onlyTheFirstSendAfterRecordsHaveExpiredCostsASecondCommand() {
        send("forgotten", NOON).claim(WHOLE_CALL);
        home.forgetWhatHasEnded();
        send("first", NOON).claim(WHOLE_CALL);
        home.proposals.clear();

        assertThat(send("second", NOON).claim(WHOLE_CALL).getFirstStep().getGranted())
                .isTrue();

        assertThat(home.proposals).hasSize(1);
    }

    @Test
    void aSendThatHasUsedUpSecondsOfItsClientsTimeIsRefused() {
        PendingSubmission send = send("id", NOON);
        now = now.plusSeconds(6);

        send.claim(WHOLE_CALL);

        assertThat(home.writes()).isZero();
        assertThat(send.mayBeRunning()).isFalse();
    }

    @Test
    void aSendWhoseAttemptIsHeldBackForSecondsIsRefusedAndNeverAccepted() throws HomeUnreachable {
        PendingSubmission send = send("id", NOON);
        assertThat(send.claim(HELD_BACK).hasNumber()).isFalse();
        send.claim(WHOLE_CALL);

        assertThat(send.obstacle().orElseThrow().getIsOverloaded()).isTrue();
        assertThat(send.verdict().hasEntry()).isFalse();
        assertThat(home.proposals).isEmpty();
    }

    @Test
    void anAttemptThatHasLostAKeyGetsItsArgumentsWithoutBeingAccepted() {
        PendingSubmission send = send("id", NOON);

        var answer = send.claim(FirstStep.newBuilder().setRunsAgain(true).build());

        assertThat(answer.getIsOpen()).isTrue();
        assertThat(answer.getArguments()).isEqualTo(send.request().getArguments());
        assertThat(home.proposals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSendWhoseAttemptIsSilentIsAcceptedAndRunAgainUnlessItsGatewayIsCrowded(boolean isCrowded)
            throws HomeUnreachable {
        PendingSubmission send = send("id", NOON);
        var node = new LosingNode(isCrowded);

        send.runThenAccept(node, true, Deadline.after(new Clock(), Duration.ofSeconds(1)), () -> {});

        assertThat(now).isBetween(AcceptanceTimes.RIVALS_ASK_AT, AcceptanceTimes.LATEST_PROPOSAL);
        assertThat(send.verdict().getGranted()).isEqualTo(!isCrowded);
        assertThat(node.attempts).isEqualTo(isCrowded ? 1 : 2);
        assertThat(send.claim(WHOLE_CALL).hasNumber()).isEqualTo(!isCrowded);
    }

    @Test
    void aSendThatIsAcceptedIsNotRefusedForAnotherCopyOfItsAttempt() {
        PendingSubmission send = send("id", NOON);
        assertThat(send.claim(FirstStep.getDefaultInstance()).hasNumber()).isTrue();

        assertThat(send.claim(HELD_BACK).hasNumber()).isTrue();
        assertThat(send.obstacle()).isEmpty();
    }

    @Test
    void aClockThatWasFarAheadKeepsNoLaterSendOutAndLetsNoneInTwice() {
        send("early", NOON + Duration.ofDays(365).toMillis()).claim(WHOLE_CALL);
        home.forgetWhatHasEnded();

        assertThat(send("id", NOON).claim(WHOLE_CALL).getFirstStep().getGranted())
                .isTrue();
        home.forgetWhatHasEnded();
        home.repeatEveryProposal();

        assertThat(home.writes()).isEqualTo(2);
    }

    private PendingSubmission send(String unique, long timeMillis) {
        Duration arrivedAt = now;
        Request request = Request.newBuilder()
                .setId(InvocationIds.routed(unique, OUTPUT))
                .setSeed(timeMillis)
                .setTimeMillis(timeMillis)
                .build();
        return new PendingSubmission(homes, request, () -> now.minus(arrivedAt));
    }

    private final class Clock implements MonotonicClock {
        @Override
        public long nanos() {
            return now.toNanos();
        }

        @Override
        public void sleep(Duration time) {
            now = now.plus(time);
        }

        @Override
        public void sleepUntilDone(CompletableFuture<?> future, Duration time) {
            sleep(time);
        }
    }

    /** None of its attempts is heard of again. */
    private static final class LosingNode implements PendingSubmission.Runner {
        private final boolean isCrowded;
        int attempts;

        LosingNode(boolean isCrowded) {
            this.isCrowded = isCrowded;
        }

        @Override
        public void startEarly(Request request, Duration age, PackedEarlyStart terms) {
            attempts++;
        }

        @Override
        public void start(Verdict granted, Duration timeLeft) {
            attempts++;
        }

        @Override
        public boolean isCrowdedBy(String code) {
            return isCrowded;
        }

        @Override
        public boolean hasRivals(String code) {
            return false;
        }
    }

    private final class Home implements GroupCalls {
        private final HomeMachine machine = new HomeMachine(TriggerDeliveries::new);
        private final MemoryTable table = new MemoryTable();
        private final ApplyContext context = new ApplyContext(new ShardId(1), 0, SimulatedShards.ROSTER, HashRange.ALL);
        private final List<ByteString> proposals = new ArrayList<>();
        private long period;
        boolean pausesTheGatewayOnce;
        boolean holdsUpCommands;
        Runnable beforeTheNextCommand = () -> {};

        long writes() {
            var head = Query.newBuilder()
                    .setLocate(Locate.newBuilder().setName(OUTPUT))
                    .build();
            ByteString located = new ObjectMachine(new ObjectHeat(() -> 0))
                    .query(head.toByteString(), table.of(ObjectMachine.ID), context);
            return LedgerTable.parse(Located.parser(), located).getVersion().getSize();
        }

        void forgetWhatHasEnded() {
            now = now.plus(RecordRetention.SHORTEST);
            endPeriod(1);
        }

        void endPeriod(long periodsKept) {
            var expire = Command.Expire.newBuilder().setPeriod(++period).setPeriodsKept(periodsKept);
            machine.apply(Command.newBuilder().setExpire(expire).build().toByteString(), table, context);
        }

        void repeatEveryProposal() {
            proposals.forEach(command -> machine.apply(command, table, context));
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
                throws OutcomeUnknown {
            proposals.add(command);
            beforeTheNextCommand.run();
            beforeTheNextCommand = () -> {};
            if (holdsUpCommands) {
                throw new OutcomeUnknown("no reply in time");
            }
            ByteString verdict = machine.apply(command, table, context);
            if (pausesTheGatewayOnce) {
                pausesTheGatewayOnce = false;
                forgetWhatHasEnded();
                throw new OutcomeUnknown("the reply was lost");
            }
            return verdict;
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline) {
            return machine.query(query, table, context);
        }
    }
}
