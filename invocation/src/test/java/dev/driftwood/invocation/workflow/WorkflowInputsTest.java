package dev.driftwood.invocation.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.WorkflowInput;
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

    private static WorkflowInput input(int number, long version) {
        return WorkflowInput.newBuilder()
                .setObject("b/" + number)
                .setVersion(version)
                .build();
    }
}
