package dev.driftwood.invocation.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the simulator's small workflows do not come to. */
class WorkflowLedgerTest {
    private static final String ID = "flow";
    private static final ApplyContext AT_FIRST = contextAt(1);
    private static final Ending RETURNS = Ending.getDefaultInstance();
    private static final Ending TIMES_OUT = failure("timed_out", false);

    private final MemoryTable shard = new MemoryTable();
    private final WorkflowSteps steps = new WorkflowSteps(shard, AT_FIRST);
    private final WorkflowTable rows = new WorkflowTable(shard.of(WorkflowMachine.ID));

    @Test
    void aModuleIsInUseForAsLongAsAMemberMayRunIt() {
        step(0, calls("other", 2));
        step(1, RETURNS);
        assertThat(rows.modulesInUse()).containsExactly("root");

        step(2, calls("", 0));
        assertThat(rows.modulesInUse()).containsExactly("other", "root");

        step(2, RETURNS);
        step(0, failure("trap", true));
        assertThat(rows.modulesInUse()).as("it may be retried").containsExactly("root");

        apply(WorkflowCommand.newBuilder().setRetry(true));
        step(0, RETURNS);
        assertThat(rows.modulesInUse()).isEmpty();
    }

    @Test
    void aStepThatThePlatformFailsIsRepeatedOnlySoOften() {
        IntStream.range(0, WorkflowLimits.MAX_RETRIES_OF_A_STEP).forEach(_ -> step(0, TIMES_OUT));
        step(0, calls("", 0));
        IntStream.range(0, WorkflowLimits.MAX_RETRIES_OF_A_STEP).forEach(_ -> step(0, TIMES_OUT));
        assertThat(Workflows.stateOf(report())).isEqualTo(Workflows.State.RUNNING);

        step(0, TIMES_OUT);
        assertThat(report().getRoot().getEnding().getFault()).isEqualTo(TIMES_OUT.getFault());
    }

    @Test
    void aStepThatMayHaveWrittenBeforeARevivalIsNeverRunAgain() {
        step(0, failure("writes_lost", false));
        apply(WorkflowCommand.newBuilder().setRetry(true));

        assertThat(Workflows.stateOf(report())).isEqualTo(Workflows.State.FAILED);
    }

    @Test
    void aRevivedHomeAcceptsNoStepOfAnEarlierWorkflow() {
        step(0, calls("", 0));

        assertThat(new WorkflowSteps(shard, contextAt(RecoveryEpoch.ofRevival(1).firstIndex())).begin(next(0)))
                .isFalse();
    }

    @Test
    void aStepThatWasMadeBeforeACancelIsNotAcceptedAfterIt() {
        step(0, calls("", 0));
        Request early = next(0);
        apply(WorkflowCommand.newBuilder().setCancel(true));

        assertThat(steps.begin(early)).isFalse();
        assertThat(steps.begin(next(0))).isTrue();
    }

    @Test
    void aParentIsToldOfEveryFailureHoweverLongTheirMessagesAre() {
        step(0, calls("", 1000));
        IntStream.rangeClosed(1, 1000).forEach(child -> step(child, failure("bad_media", true)));

        assertThat(Workflows.stateOf(report())).isEqualTo(Workflows.State.RUNNING);
        assertThat(ChildResultsCodec.parse(ChildResultsCodec.join(rows.childrenOf(report().getRoot()))))
                .hasSize(1000)
                .allMatch(result -> result.code().equals("bad_media"));
    }

    @Test
    void stepsAreLimited() {
        IntStream.range(1, WorkflowLimits.MAX_STEPS_OF_A_MEMBER).forEach(_ -> step(0, calls("", 0)));
        assertPassesALimit(calls("", 0), "100000 steps");
    }

    @Test
    void childrenAreLimitedOverAllCalls() {
        for (int child = 1; child <= WorkflowLimits.MAX_CHILDREN; child++) {
            if (child % 1000 == 1) {
                step(0, calls("", 1000));
            }
            step(child, RETURNS);
        }
        assertPassesALimit(calls("", 1), "10000 children");
    }

    private void assertPassesALimit(Ending ending, String limit) {
        assertThat(Workflows.stateOf(report())).isEqualTo(Workflows.State.RUNNING);
        step(0, ending);
        assertThat(report().getRoot().getEnding().getFault().getMessage()).contains(limit);
        assertThat(Workflows.mayRetry(report())).isFalse();
    }

    private void step(int member, Ending ending) {
        Request request = next(member);
        assertThat(steps.begin(request)).isTrue();

        assertThat(steps.begin(request)).isFalse();
        steps.ended(
                Entry.newBuilder().setRequest(request).build(),
                Entry.newBuilder().setEnding(ending).build());
    }

    private Request next(int number) {
        Optional<WorkflowMember> member = rows.member(ID, number);
        return Request.newBuilder()
                .setCode(Code.newBuilder().setHash(number == 0 ? "root" : "other"))
                .setStep(member.map(found -> Steps.next(report().getWorkflow(), found))
                        .orElse(Steps.startOf(ID)))
                .build();
    }

    private void apply(WorkflowCommand.Builder command) {
        var _ = new WorkflowLedger(shard, AT_FIRST, ID)
                .apply(command.setTarget(next(0).getStep()).build());
    }

    private WorkflowReport report() {
        return WorkflowMachine.reportOf(rows, ID);
    }

    private static ApplyContext contextAt(long index) {
        return new ApplyContext(new ShardId(1), index, CommittedMembers.UNKNOWN, HashRange.ALL);
    }

    private static Ending calls(String function, int children) {
        return Ending.newBuilder()
                .setWait(WorkflowWait.newBuilder()
                        .setFunction(function)
                        .addAllArguments(Collections.nCopies(children, "{}")))
                .build();
    }

    private static Ending failure(String code, boolean isOfFunction) {
        return Ending.newBuilder()
                .setFault(Fault.newBuilder()
                        .setCode(code)
                        .setMessage("x".repeat(2000))
                        .setOfFunction(isOfFunction))
                .build();
    }
}
