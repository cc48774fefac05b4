package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.workflow.WorkflowHome.RETURNS;
import static dev.driftwood.invocation.workflow.WorkflowHome.calls;
import static dev.driftwood.invocation.workflow.WorkflowHome.fails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.ReplicatedMachine;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole workflows, in a home whose dispatcher runs. */
class WorkflowDispatcherTest {
    private static final Duration A_WHILE = Duration.ofSeconds(30);
    private static final Ending REJECTED_CHECKPOINT =
            calls(1).toBuilder().mergeFrom(fails("write_rejected", true)).build();

    private final WorkflowHome home = new WorkflowHome();

    @Test
    void aStepWhoseCommitIsRejectedStartsNoChildAndIsRetriedFromItsStart() {
        home.start("w", REJECTED_CHECKPOINT);
        home.pass(A_WHILE);
        assertThat(home.standing("w")).isEqualTo("write_rejected");
        home.workflows.retry(home.report("w"));
        home.pass(A_WHILE);

        assertThat(home.ran)
                .hasSize(2)
                .allMatch(step -> step.getStep().getMember() + step.getStep().getCheckpoints() == 0);
        assertThat(home.standing("w")).isEqualTo("SUCCEEDED");
    }

    @Test
    void aCommandOfV51KeepsItsEffect() {
        home.table.takeCommandsFrom(FormatVersion.V51);
        home.start("w", REJECTED_CHECKPOINT);

        assertThat(home.rows.member("w", 1).orElseThrow().getCode()).isEqualTo(WorkflowHome.CODE);
    }

    @Test
    void whatV51LeftAsleepOrFailedResumesAndIsForgottenInTime() {
        home.table.takeCommandsFrom(FormatVersion.V51);
        home.start("asleep", home.sleeps(Duration.ofSeconds(5)));
        home.start("waiting", calls(3));
        home.start("failed", fails("trap", true));
        home.start("done", RETURNS);
        home.table.takeCommandsFrom(FormatVersion.current());
        home.workflows.retry(home.report("failed"));
        home.pass(WorkflowHome.RETENTION);
        assertThat(Stream.of("asleep", "waiting", "failed", "done").map(home::standing))
                .containsOnly("SUCCEEDED");

        home.pass(Duration.ofMinutes(10));
        assertThat(home.table.of(WorkflowMachine.ID).size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStepThatHasLostWritesFailsItsWorkflow(boolean hasEnded) {
        home.script = step ->
                Optional.of(hasEnded || step.getStep().getMember() == 1 ? RETURNS : home.sleeps(Duration.ofDays(1)));
        home.start("w", calls(2));
        home.pass(A_WHILE);
        int steps = home.ran.size();
        Entry ofChild = Entry.newBuilder()
                .setRequest(home.ran.get(1))
                .setEnding(RETURNS)
                .build();
        home.steps()
                .amend(
                        ofChild,
                        ofChild.toBuilder()
                                .setEnding(fails("writes_lost", false))
                                .build());
        home.pass(A_WHILE);

        assertThat(home.standing("w")).isEqualTo("writes_lost");
        assertThat(Workflows.mayRetry(home.report("w"))).isFalse();
        assertThat(home.ran).hasSize(steps);
    }

    @ParameterizedTest
    @ValueSource(ints = {-40, 40})
    void aWrongWallClockNeitherForgetsAWorkflowNorAgesItNorProlongsItsSleep(int days) {
        home.start("failed", fails("trap", true));
        home.start("running", calls(0));
        home.skew = Duration.ofDays(days);
        home.start("done", RETURNS);
        home.script = _ -> Optional.of(home.sleeps(Duration.ofSeconds(20)));
        home.pass(Duration.ofMinutes(3));
        home.skew = Duration.ZERO;
        home.script = _ -> Optional.of(RETURNS);
        home.pass(Duration.ofMinutes(1));

        assertThat(Stream.of("failed", "running", "done").map(home::standing))
                .containsExactly("trap", "SUCCEEDED", "SUCCEEDED");
    }

    @Test
    void aRevivedHomeFailsItsEarlierSleepersAtOnceAndWakesNoLaterOne() {
        IntStream.range(0, 300).forEach(number -> home.start("earlier" + number, home.sleeps(Duration.ofDays(9))));
        home.revivals = 1;
        home.start("later", home.sleeps(Duration.ofDays(1)));
        home.pass(A_WHILE);

        assertThat(IntStream.range(0, 300).mapToObj(number -> home.standing("earlier" + number)))
                .containsOnly("writes_lost");
        assertThat(home.standing("later")).isEqualTo("RUNNING");
    }

    @Test
    void theShardsClockEndsNoSleepEarlyAndForgetsNoWorkflowEarly() {
        home.start("done", RETURNS);
        home.pass(Duration.ofSeconds(59));
        home.start("w", home.sleeps(Duration.ofSeconds(40)));
        home.skew = Duration.ofDays(-1);
        home.pass(Duration.ofSeconds(39));
        assertThat(home.standing("w")).isEqualTo("RUNNING");
        home.pass(A_WHILE);
        home.pass(WorkflowHome.RETENTION.minus(A_WHILE));

        assertThat(home.standing("w")).isEqualTo("SUCCEEDED");
    }

    @Test
    void aCancelReachesEverySleeperButNoCommandRewritesThemAll() {
        home.script =
                step -> Optional.of(step.getStep().getMember() <= 3 ? calls(1000) : home.sleeps(Duration.ofDays(1)));
        home.start("w", calls(3));
        home.pass(A_WHILE);
        assertThat(home.rows.member("w", 3003).orElseThrow().hasCode())
                .as("a child repeats its parent's code")
                .isFalse();

        home.workflows.cancel(home.report("w"));
        assertThat(home.rows.dueIn(WorkflowTable.Queue.READY, Long.MAX_VALUE).count())
                .isLessThanOrEqualTo(WorkflowRules.MEMBERS_AT_ONCE);
        home.pass(A_WHILE);

        assertThat(home.standing("w")).isEqualTo("cancelled");
        assertThat(home.report("w").getWorkflow().getChildrenFailed()).isEqualTo(3003);
        assertThat(home.ran.stream().filter(step -> step.getStep().getIsCancelled()))
                .hasSize(3004)
                .allMatch(step -> step.getCode().equals(WorkflowHome.CODE));
    }

    @Test
    void aRetryResumesEveryChildThatFailedHoweverFewFitInAnEntry() {
        home.script = _ -> Optional.of(fails("trap", true));
        home.start("w", calls(20));
        home.pass(A_WHILE);
        home.script = _ -> Optional.of(RETURNS);
        home.table.of(WorkflowMachine.ID).fillEveryEntry();
        home.workflows.retry(home.report("w"));
        home.pass(A_WHILE);

        assertThat(ChildResultsCodec.parse(home.ran.getLast().getArguments()))
                .hasSize(20)
                .allMatch(result -> result.code().isEmpty());
    }

    @Test
    void aCancelThatWasHeldUpDoesNotReachALaterRun() {
        home.script = _ -> Optional.of(fails("trap", true));
        home.start("w", calls(0));
        WorkflowReport firstRun = home.report("w");
        home.pass(A_WHILE);
        home.workflows.retry(home.report("w"));
        home.workflows.cancel(firstRun);

        assertThat(home.report("w").getWorkflow().getIsCancelled()).isFalse();
    }

    @Test
    void aKeyPaysForItsStatesUntilTheyAreDeleted() {
        Ending saves = home.sleeps(Duration.ofSeconds(5)).toBuilder()
                .mergeWait(WorkflowWait.newBuilder().setStateBytes(1 << 20).build())
                .build();
        ByteString row = ReplicatedMachine.keyOfBytesBeside(LedgerTable.accountKey("key"));
        LongSupplier charged = () -> home.table
                .of(WorkflowMachine.ID)
                .of(HomeMachine.ID)
                .get(row)
                .map(bytes -> bytes.asReadOnlyByteBuffer().getLong())
                .orElse(0L);
        home.run(home.startOf("w").setAccount("key").build(), saves);
        assertThat(charged.getAsLong()).isGreaterThan(1 << 20);
        home.pass(A_WHILE);
        assertThat(charged.getAsLong()).isBetween(1L, 1000L);
        home.pass(WorkflowHome.RETENTION.plusMinutes(10));
        assertThat(charged.getAsLong()).isZero();
    }

    @Test
    void stepsThatCannotBeSentHoldUpNoOtherAndGoOnOnceTheyCan() {
        home.script = step ->
                Optional.of(RETURNS).filter(_ -> step.getStep().getWorkflow().equals("other"));
        IntStream.range(0, 6).forEach(number -> home.start("blocked" + number, calls(1000)));
        home.pass(Duration.ofSeconds(15));
        home.start("other", calls(2));
        home.pass(Duration.ofSeconds(1));
        assertThat(home.standing("other")).isEqualTo("SUCCEEDED");

        home.script = step ->
                Optional.of(RETURNS).filter(_ -> step.getStep().getWorkflow().equals("blocked5"));
        home.pass(A_WHILE);
        assertThat(home.standing("blocked5")).isEqualTo("SUCCEEDED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "\"", "\0"})
    void resultsCountAsTheyWerePrinted(String character) {
        String result = character.repeat(WorkflowLimits.MAX_REPORT_BYTES / 256);
        home.script = _ -> Optional.of(Ending.newBuilder().setResult(result).build());
        home.start("beyond", calls(257));
        home.pass(A_WHILE);
        home.start("within", calls(256));
        home.pass(A_WHILE);

        assertThat(home.standing("beyond")).isEqualTo("workflow_limit");
        assertThat(home.standing("within")).isEqualTo("SUCCEEDED");
        assertThat(home.ran.getLast().getSerializedSize()).isLessThan(GroupCalls.MAX_COMMAND_BYTES / 2);
        assertThat(ChildResultsCodec.parse(home.ran.getLast().getArguments()))
                .hasSize(256)
                .allMatch(each -> each.text().equals(result));
    }

    @Test
    void aCancelledStepHasOtherKeysForItsRequestsThanOneThatTimedOutBeforeIt() {
        home.script = _ -> Optional.of(fails("timed_out", false));
        home.start("w", calls(0));
        home.pass(Duration.ofMillis(500));
        home.workflows.cancel(home.report("w"));
        home.pass(Duration.ofMillis(500));

        assertThat(home.ran.stream().map(Steps::workOf)).hasSize(3).doesNotHaveDuplicates();
    }
}
