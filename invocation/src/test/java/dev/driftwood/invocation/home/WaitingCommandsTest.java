package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FirstStep;
import org.junit.jupiter.api.Test;

/** Which of a home's commands a busy node may put off. */
class WaitingCommandsTest {
    private static final Command.End END =
            Command.End.newBuilder().setEnding(Ending.getDefaultInstance()).build();

    @Test
    void anEndingMayWaitUnlessRivalsQueueBehindIt() {
        Command.End inTurn = END.toBuilder().setIsUrgent(true).build();

        assertThat(mayWait(Command.newBuilder().setEnd(END))).isTrue();
        assertThat(mayWait(accepting(FirstStep.newBuilder().setEnd(END)))).isTrue();
        assertThat(mayWait(Command.newBuilder().setEnd(inTurn))).isFalse();
        assertThat(mayWait(accepting(FirstStep.newBuilder().setEnd(inTurn)))).isFalse();
    }

    @Test
    void anAcceptanceMayWaitOnlyIfItsFunctionIsUnderWay() {
        assertThat(mayWait(accepting(FirstStep.newBuilder().setIsUnderWay(true))))
                .isTrue();
        assertThat(mayWait(accepting(FirstStep.newBuilder()))).isFalse();
    }

    @Test
    void thePlanOfAnEarlyAnswerMayWaitUnlessRivalsQueueBehindIt() {
        Command.Plan.Builder plan =
                Command.Plan.newBuilder().setRound(CommitRound.newBuilder().setIsAnsweredAtWrite(true));

        assertThat(mayWait(accepting(FirstStep.newBuilder().setPlan(plan)))).isTrue();
        assertThat(mayWait(accepting(FirstStep.newBuilder().setPlan(plan.setIsUrgent(true)))))
                .isFalse();
    }

    @Test
    void anyOtherPlanNeverWaits() {
        assertThat(mayWait(Command.newBuilder().setPlan(Command.Plan.getDefaultInstance())))
                .isFalse();
        assertThat(mayWait(accepting(FirstStep.newBuilder().setPlan(Command.Plan.getDefaultInstance()))))
                .isFalse();
    }

    private static Command.Builder accepting(FirstStep.Builder first) {
        return Command.newBuilder().setAccept(Command.Accept.newBuilder().setFirst(first));
    }

    private static boolean mayWait(Command.Builder command) {
        return new HomeMachine(TriggerDeliveries::new)
                .mayWaitForCompany(command.build().toByteString());
    }
}
