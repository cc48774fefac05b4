package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.testing.ExpectedToFail;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The parts of forgetting, which take too long for the simulator to reach. */
class InvocationLedgerTest {
    private static final long PERIODS_KEPT = RecordRetention.DEFAULT.periodsKept();

    private final MemoryTable table = new MemoryTable();
    private final InvocationLedger ledger = new InvocationLedger(
            table,
            new ApplyContext(new ShardId(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL),
            TriggerDeliveries::new);

    @Test
    void theMarkWaitsForTheOldestUnfinishedInvocation() {
        long first = accept("first", 1).getEntry().getSequence();
        long second = accept("second", 2).getEntry().getSequence();

        long third = accept("third", 3).getEntry().getSequence();

        finish(second);
        assertThat(plan(third).getMark()).isEqualTo(first);
        finish(first);
        assertThat(plan(third).getMark()).isEqualTo(third);
    }

    @Test
    void anIdIsRememberedForADayAndIsThenANewInvocation() {
        long sequence = accept("id", 1).getEntry().getSequence();
        expire(5);
        finish(sequence);

        expire(5 + 24 * 6 + 1);
        assertThat(accept("id", 2).getGranted()).isFalse();

        expire(5 + PERIODS_KEPT);
        Verdict again = accept("id", 3);
        assertThat(again.getGranted()).isTrue();
        assertThat(again.getEntry().getSequence()).isGreaterThan(sequence);
        assertThat(plan(sequence).getGranted()).as("an attempt from before").isFalse();
    }

    @Test
    void anUnfinishedInvocationNeverExpires() {
        long sequence = accept("id", 1).getEntry().getSequence();
        expire(10L * PERIODS_KEPT);

        assertThat(plan(sequence).getGranted()).isTrue();
    }

    @Test
    void expiryLeavesNothingButTheCounters() {
        for (int i = 0; i < 2500; i++) {
            long sequence = accept("id-" + i, i).getEntry().getSequence();
            plan(sequence);
            finish(sequence);
        }

        assertThat(expire(PERIODS_KEPT)).isTrue();
        assertThat(expire(PERIODS_KEPT)).isTrue();
        assertThat(expire(PERIODS_KEPT)).isFalse();
        assertThat(table.size()).isOne();
    }

    @Test
    void aHalfExpiresPastTheNumbersThatWentWithTheOther() {
        List<Entry> accepted = IntStream.range(0, 20)
                .mapToObj(i -> accept("id-" + i, i).getEntry())
                .toList();
        accepted.stream().limit(10).forEach(entry -> finish(entry.getSequence()));

        new LedgerTable.Editor(table).narrow(HashRange.ALL.lowerHalf());
        for (Entry entry : accepted.subList(10, 20)) {
            boolean stayed = HashRange.ALL
                    .lowerHalf()
                    .contains(InvocationNumber.of(entry).home());
            assertThat(finish(entry.getSequence()).getGranted()).isEqualTo(stayed);
        }
        expire(PERIODS_KEPT);

        assertThat(table.size()).isOne();
    }

    @Test
    void aRetryThatIsRepeatedExcusesAnEvictedAttemptOnce() {
        long sequence = accept("id", 1).getEntry().getSequence();
        var retry =
                Command.Retry.newBuilder().setSequence(sequence).setAttempt(2).setExcused(1);

        apply(Command.newBuilder().setRetry(retry));
        Entry entry = apply(Command.newBuilder().setRetry(retry)).getEntry();

        assertThat(entry.getAttempts() - entry.getExcused()).isOne();
    }

    @Test
    void aNumberThatARevivedHomeHasLostDoesNotEndTheInvocationThatGetsItsSequence() {
        long lost = accept("lost", 1).getEntry().getSequence();
        var revived = new InvocationLedger(
                new MemoryTable(),
                new ApplyContext(
                        new ShardId(1), new RecoveryEpoch(1).firstIndex(), CommittedMembers.UNKNOWN, HashRange.ALL),
                TriggerDeliveries::new);
        var accept = Command.newBuilder()
                .setAccept(Command.Accept.newBuilder()
                        .setRequest(Request.newBuilder().setId("next")))
                .build();
        Entry next = revived.apply(accept).getEntry();
        assertThat(next.getSequence()).isEqualTo(lost);

        assertThat(revived.apply(to(lost).setEnd(Command.End.getDefaultInstance())
                                .build())
                        .hasEntry())
                .isFalse();
        assertThat(revived.apply(to(lost).setRetry(Command.Retry.newBuilder().setAttempt(2))
                                .build())
                        .hasEntry())
                .isFalse();

        assertThat(revived.apply(accept).getEntry()).isEqualTo(next);
    }

    @Test
    void anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain() {
        InvocationLedger revived = revivedFrom(table.copy());
        Command.Builder plan = planToWrite(accept("id", 1).getEntry().getSequence(), "test/one").toBuilder();
        plan.getPlanBuilder().setReceiptLifeMillis(1);
        Verdict planned = apply(plan);

        assertThat(isAcceptedBy(revived, "id"))
                .as("a second run before the survey")
                .isFalse();
        int revival = new RecoveryEpoch(0).next(0).revival();
        var receipt = Command.Restore.newBuilder().setRevival(revival).setLabel(planned.getReceiptLabel());
        receipt.addWritesBuilder().setKey("test/one").setVersion(1);
        revived.apply(Command.newBuilder().setRestore(receipt).build());
        revived.apply(Command.newBuilder().setEndSurvey(revival).build());

        assertThat(isAcceptedBy(revived, "never-sent")).isTrue();
        assertThat(isAcceptedBy(revived, "id")).as("a second run").isFalse();
    }

    @Test
    @ExpectedToFail(issue = "A call from before the upgrade can write again after a revival", with = "a second run")
    void anInvocationThatLeftNoReceiptsDoesNotWriteAgain() {
        InvocationLedger revived = revivedFrom(table.copy());
        table.takeCommandsFrom(FormatVersion.V40);
        ledger.apply(planToWrite(accept("id", 1).getEntry().getSequence(), "test/one"));

        revived.apply(Command.newBuilder()
                .setEndSurvey(new RecoveryEpoch(0).next(0).revival())
                .build());

        assertThat(isAcceptedBy(revived, "id")).as("a second run").isFalse();
    }

    /** The first plan was granted, so its write may have been made. The second attempt sees that, and chooses another key. */
    @Test
    void anInvocationWhosePlanItsRevivedHomeHasLostWritesNothingElseInItsPlace() {
        long sequence = accept("id", 1).getEntry().getSequence();
        InvocationLedger revived = revivedFrom(table.copy());
        assertThat(ledger.apply(planToWrite(sequence, "test/one")).getGranted()).isTrue();

        assertThat(revived.apply(planToWrite(sequence, "test/other")).getGranted())
                .as("a second write")
                .isFalse();
    }

    /** The key's shard has lost the staged row, and so gives it no version. */
    @Test
    void anInvocationWhoseStagedRowARevivalHasLostDoesNotSucceed() {
        long sequence = accept("id", 1).getEntry().getSequence();
        Command.Builder plan = planToWrite(sequence, "test/lost").toBuilder();
        plan.getPlanBuilder().getRoundBuilder().setPhase(CommitRound.Phase.OPEN);
        apply(plan);
        apply(to(sequence).setDecide(Command.Decide.getDefaultInstance()));

        Verdict ended = apply(to(sequence)
                .setFinish(Command.Finish.newBuilder().addVersions(0).addSizes(0)));

        assertThat(ended.getGranted()).isTrue();
        assertThat(ended.getEntry().getEnding().hasFault()).as("a failure").isTrue();
    }

    private static InvocationLedger revivedFrom(MemoryTable survivor) {
        long index = new RecoveryEpoch(0).next(0).firstIndex();
        return new InvocationLedger(
                survivor,
                new ApplyContext(new ShardId(1), index, CommittedMembers.UNKNOWN, HashRange.ALL),
                TriggerDeliveries::new);
    }

    private static boolean isAcceptedBy(InvocationLedger home, String id) {
        var accept = Command.Accept.newBuilder()
                .setRequest(Request.newBuilder().setId(id).setSeed(2));
        return home.apply(Command.newBuilder().setAccept(accept).build()).getGranted();
    }

    private static Command planToWrite(long sequence, String key) {
        Command.Builder command = to(sequence);
        command.getPlanBuilder()
                .setNonce(key.hashCode())
                .getRoundBuilder()
                .setPhase(CommitRound.Phase.DIRECT)
                .addKeysBuilder()
                .setName(key);
        return command.build();
    }

    private Verdict accept(String id, long seed) {
        var accept = Command.Accept.newBuilder()
                .setRequest(Request.newBuilder().setId(id).setSeed(seed));
        Verdict verdict = apply(Command.newBuilder().setAccept(accept));
        return verdict.getIsStale()
                ? apply(Command.newBuilder().setAccept(accept.setStamp(verdict.getStamp())))
                : verdict;
    }

    private Verdict plan(long sequence) {
        return apply(to(sequence).setPlan(Command.Plan.getDefaultInstance()));
    }

    private Verdict finish(long sequence) {
        return apply(to(sequence).setEnd(Command.End.getDefaultInstance()));
    }

    private static Command.Builder to(long sequence) {
        long series = InvocationNumber.seriesOf(new ShardId(1), RecoveryEpoch.of(0), 0);
        return Command.newBuilder()
                .setAddressee(Command.Addressee.newBuilder().setSeries(series).setSequence(sequence));
    }

    private boolean expire(long period) {
        return apply(Command.newBuilder()
                        .setExpire(Command.Expire.newBuilder().setPeriod(period).setPeriodsKept(PERIODS_KEPT)))
                .getGranted();
    }

    private Verdict apply(Command.Builder command) {
        return ledger.apply(command.build());
    }
}
