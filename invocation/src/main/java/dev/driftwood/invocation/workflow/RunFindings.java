package dev.driftwood.invocation.workflow;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.PageDigests;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.Finding;
import dev.driftwood.invocation.wire.Findings;
import dev.driftwood.invocation.wire.InputSummary;
import dev.driftwood.invocation.wire.StepInputs;
import dev.driftwood.invocation.wire.WorkflowInput;
import dev.driftwood.store.commit.ReadRanges;
import dev.driftwood.store.wire.ReadRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one run of a step has learnt of the store. An object that it has written is its output, and no longer an input.
 *
 * @param ended on the {@code RankClock}
 */
record RunFindings(InputSummary before, List<Finding> findings, long ended) {
    /** @param written nothing, if the run has failed */
    static RunFindings of(
            InputSummary before, Overlay overlay, Set<String> written, List<Dependency> ofRenditions, long ended) {
        List<Finding> findings = new ArrayList<>();
        PageDigests.of(overlay.reads())
                .forEach(page -> findings.add(Finding.newBuilder().setPage(page).build()));
        for (Sighting seen : overlay.reads().sightings()) {
            StoredKey found = ReadSet.latestOf(seen);
            // A name that no object can have has no next version.
            if (found.getNextVersion() > 0 && !written.contains(seen.getKey())) {
                findings.add(Finding.newBuilder()
                        .setObject(seen.getKey())
                        .setVersion(found.getVersion())
                        .setIsMissing(!found.getExists())
                        .build());
            }
        }
        ofRenditions.stream()
                .filter(each -> !each.hasFunction() && !written.contains(each.getKey()))
                .filter(each -> overlay.lastFound(each.getKey()).isEmpty())
                .forEach(each -> findings.add(Finding.newBuilder()
                        .setOfRendition(each.toBuilder().clearPage())
                        .build()));
        written.stream()
                .filter(key -> before.getNamedList().stream().anyMatch(input -> key.equals(input.getObject()))
                        || before.getOthersList().stream().anyMatch(range -> ReadRanges.includes(range, key)))
                .forEach(
                        key -> findings.add(Finding.newBuilder().setWritten(key).build()));
        return new RunFindings(before, findings, ended);
    }

    /** The name of its object, or the prefix of its listing. */
    static String subjectOf(Finding finding) {
        return switch (finding.getKindCase()) {
            case OBJECT -> finding.getObject();
            case WRITTEN -> finding.getWritten();
            case PAGE -> finding.getPage().getPrefix();
            case OF_RENDITION ->
                RenditionDependencies.questionOf(finding.getOfRendition()).key();
            // A prefix may end within a character.
            case UNKNOWN_UNDER -> finding.getUnknownUnder().toStringUtf8().replaceFirst("\uFFFD+$", "");
            case KIND_NOT_SET -> throw new IllegalStateException("a finding from a newer version");
        };
    }

    static boolean isOfOneObject(Finding finding) {
        return finding.hasObject()
                || finding.hasWritten()
                || finding.getOfRendition().hasKey();
    }

    /** A later finding with the same question replaces it. No object's name has a zero. */
    static String questionOf(Finding finding) {
        if (isOfOneObject(finding)) {
            return subjectOf(finding);
        }
        String rest = finding.hasPage()
                ? finding.getPage().getAsFolder() + finding.getPage().getAfter()
                : finding.getOfRendition().getListing().getAfter();
        return subjectOf(finding) + '\0' + finding.getKindCase() + rest;
    }

    /** @param roomBytes if the findings take more, those that do not fit are known only by their prefixes */
    StepInputs pack(int roomBytes) {
        StepInputs.Builder packed = StepInputs.newBuilder().setSummary(summary());
        if (findings.isEmpty()) {
            return packed.build();
        }
        Findings.Builder kept = Findings.newBuilder();
        List<ReadRange> lost = new ArrayList<>();
        int bytes = 0;
        for (Finding finding : findings) {
            bytes += Findings.newBuilder().addFindings(finding).build().getSerializedSize();
            if (bytes <= roomBytes) {
                kept.addFindings(finding);
            } else if (!finding.hasWritten()) {
                lost.add(ReadRanges.of(subjectOf(finding), 0));
            }
        }
        ReadRanges.covering(lost).forEach(range -> kept.addFindingsBuilder().setUnknownUnder(range.getPrefix()));
        String questions =
                kept.getFindingsList().stream().map(RunFindings::questionOf).collect(Collectors.joining("\0\0"));
        return packed.setFindings(kept.build().toByteString())
                .setQuestions(RequestDigests.of(ByteString.EMPTY, questions, ByteString.EMPTY))
                .setEnded(ended)
                .build();
    }

    private InputSummary summary() {
        Map<String, WorkflowInput> named = new LinkedHashMap<>();
        before.getNamedList().forEach(input -> named.put(input.getObject(), input));
        List<ReadRange> others = new ArrayList<>(before.getOthersList());
        for (Finding finding : findings) {
            if (finding.hasWritten()) {
                named.remove(finding.getWritten());
            } else if (finding.hasObject()) {
                named.put(
                        finding.getObject(),
                        WorkflowInput.newBuilder()
                                .setObject(finding.getObject())
                                .setVersion(finding.getVersion())
                                .setIsMissing(finding.getIsMissing())
                                .setReadBy(ended)
                                .build());
            } else {
                others.add(ReadRanges.of(subjectOf(finding), ended));
            }
        }
        return WorkflowInputs.of(named.values(), others);
    }
}
