package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.wire.InputSummary;
import dev.driftwood.invocation.wire.WorkflowInput;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.store.commit.ReadRanges;
import dev.driftwood.store.wire.ReadRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A summary of all that a member relies on, which is small enough to go with each step and each of its writes. It names the first
 * objects, since a workflow begins with what it is about, and covers all else by prefixes. It only raises suspicions, and
 * {@link OvertakenOutputs} settles them.
 */
final class WorkflowInputs {
    private static final int MAX_NAMED = 32;
    private static final int MAX_NAMED_BYTES = 2 << 10;

    private WorkflowInputs() {}

    static InputSummary ofNextStep(WorkflowTable rows, WorkflowMember member) {
        return member.getNumber() > 0 && member.getCheckpoints() == 0
                ? rows.member(member.getWorkflow(), member.getParent())
                        .orElseThrow()
                        .getInputs()
                : merge(member.getInputs(), member.getInputsOfChildren());
    }

    static InputSummary merge(InputSummary earlier, InputSummary later) {
        return of(
                Stream.concat(earlier.getNamedList().stream(), later.getNamedList().stream())
                        .collect(Collectors.toMap(
                                WorkflowInput::getObject,
                                input -> input,
                                BinaryOperator.maxBy(Comparator.comparingLong(WorkflowInput::getVersion)),
                                LinkedHashMap::new))
                        .values(),
                Stream.concat(earlier.getOthersList().stream(), later.getOthersList().stream())
                        .toList());
    }

    static InputSummary of(Collection<WorkflowInput> objects, List<ReadRange> ranges) {
        InputSummary.Builder summary = InputSummary.newBuilder();
        List<ReadRange> others = new ArrayList<>(ranges);
        int bytes = 0;
        for (WorkflowInput input : objects) {
            bytes += input.getSerializedSize();
            if (summary.getNamedCount() < MAX_NAMED && bytes <= MAX_NAMED_BYTES) {
                summary.addNamed(input);
            } else {
                others.add(ReadRanges.of(input.getObject(), input.getReadBy()));
            }
        }
        return summary.addAllOthers(ReadRanges.covering(others)).build();
    }
}
