package dev.driftwood.invocation.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.wire.OverlayState;
import dev.driftwood.invocation.wire.WorkflowInput;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.testing.ExpectedToFail;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkflowInputsTest {
    @Test
    void theNewestVersionThatAnyChildFoundCounts() {
        assertThat(WorkflowInputs.merge(List.of(input(0, 2)), List.of(input(0, 1), input(1, 1))))
                .containsExactly(input(0, 2), input(1, 1));
    }

    @Test
    @ExpectedToFail(
            issue = "A workflow that has read many objects can replace a newer output",
            with = "the inputs that are kept")
    void everyInputIsKept() {
        List<WorkflowInput> inputs =
                IntStream.range(0, 100).mapToObj(number -> input(number, 1)).toList();

        assertThat(WorkflowInputs.merge(List.of(), inputs))
                .as("the inputs that are kept")
                .isEqualTo(inputs);
    }

    @Test
    void whatAChildHasWrittenIsNoLongerAnInputOfItsParent() {
        var ofChild = new Overlay(OverlayState.getDefaultInstance(), 0);
        var _ = ofChild.write(new Effect.Append("b/0", ByteString.EMPTY, true), new LocalObjects());
        List<WorkflowInput> handedBack = WorkflowInputs.after(
                WorkflowStep.newBuilder().setMember(1).addInputs(input(0, 1)).build(), ofChild);
        WorkflowStep next = WorkflowStep.newBuilder()
                .addAllInputs(WorkflowInputs.merge(List.of(input(0, 1)), handedBack))
                .build();

        assertThat(WorkflowInputs.after(next, new Overlay(OverlayState.getDefaultInstance(), 0)))
                .isEmpty();
    }

    @Test
    void anObjectThatWasFoundMissingIsAnInput() {
        var overlay = new Overlay(OverlayState.getDefaultInstance(), 0);
        var _ = overlay.lookUp("b/0", new LocalObjects());

        assertThat(WorkflowInputs.after(WorkflowStep.getDefaultInstance(), overlay))
                .containsExactly(input(0, 0));
    }

    private static WorkflowInput input(int number, long version) {
        return WorkflowInput.newBuilder()
                .setObject("b/" + number)
                .setVersion(version)
                .build();
    }
}
