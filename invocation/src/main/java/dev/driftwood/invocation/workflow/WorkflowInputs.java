package dev.driftwood.invocation.workflow;

import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.WorkflowInput;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowStep;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The objects that a member relies on, each with the newest version that it has found. They count as inputs of its later writes, so a
 * slow workflow never replaces what was made from a later version of one. A call would be run again for that, but a step cannot go
 * back before its checkpoint, so it is rejected.
 */
final class WorkflowInputs {
    /** In place of a version, for an object that a child has written. It wins every merge, so the parent stops relying on what it found. */
    private static final long WRITTEN = Long.MAX_VALUE;

    /** They are in each step's record. The first are kept, since a workflow begins with what it is about. */
    private static final int MAX_INPUTS = 32;

    private static final int MAX_BYTES = 2 << 10;

    private WorkflowInputs() {}

    static List<WorkflowInput> ofNextStep(WorkflowTable rows, WorkflowMember member) {
        return member.getNumber() > 0 && member.getCheckpoints() == 0
                ? rows.member(member.getWorkflow(), member.getParent())
                        .orElseThrow()
                        .getInputsList()
                : merge(member.getInputsList(), member.getInputsOfChildrenList());
    }

    /** An object that the step has written is its output, and no longer an input. */
    static List<WorkflowInput> after(WorkflowStep step, Overlay overlay) {
        Map<String, Long> versions = new LinkedHashMap<>();
        step.getInputsList().forEach(input -> versions.put(input.getObject(), input.getVersion()));
        for (Sighting seen : overlay.reads().sightings()) {
            StoredKey found = ReadSet.latestOf(seen);
            // A name that no object can have has no next version.
            if (found.getNextVersion() > 0) {
                versions.put(seen.getKey(), found.getVersion());
            }
        }
        versions.replaceAll((object, version) -> overlay.hasWritten(object) ? Long.valueOf(WRITTEN) : version);
        if (step.getMember() == 0) {
            versions.values().removeIf(version -> version == WRITTEN);
        }
        return firstOf(versions);
    }

    static List<WorkflowInput> merge(List<WorkflowInput> earlier, List<WorkflowInput> later) {
        return firstOf(Stream.concat(earlier.stream(), later.stream())
                .collect(Collectors.toMap(
                        WorkflowInput::getObject, WorkflowInput::getVersion, Math::max, LinkedHashMap::new)));
    }

    private static List<WorkflowInput> firstOf(Map<String, Long> versions) {
        List<WorkflowInput> kept = new ArrayList<>();
        int bytes = 0;
        for (var each : versions.entrySet()) {
            var input = WorkflowInput.newBuilder()
                    .setObject(each.getKey())
                    .setVersion(each.getValue())
                    .build();
            bytes += input.getSerializedSize();
            if (kept.size() == MAX_INPUTS || bytes > MAX_BYTES) {
                break;
            }
            kept.add(input);
        }
        return kept;
    }
}
