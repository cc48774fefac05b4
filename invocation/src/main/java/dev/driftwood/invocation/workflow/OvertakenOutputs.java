package dev.driftwood.invocation.workflow;

import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.PageDigests;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.attempt.EarlierReads;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.wire.Finding;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.WorkflowInput;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.KnownInputs.Input;
import dev.driftwood.store.commit.ReadRanges;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.OutputProvenance;
import dev.driftwood.store.shard.OutputProvenance.Use;
import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.ReadRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Keeps a slow workflow from replacing an output that is from later inputs. A call would be run again for that, but a step cannot go
 * back before its checkpoint, so it is rejected.
 *
 * <p><b>Why none slips through.</b> An output remembers what its writers read: by version, or else by a prefix and a time, or else by a
 * time alone. A write carries the same of its workflow, so the shard holds back any that could be the older one. Home has every finding
 * of every step. Each that some writer may have seen in a later state is asked again, and one that has changed rejects the step.
 * Whatever had no room on either side counts against the write.
 *
 * <p><b>Why the newest gets through.</b> Nothing is rejected for an input that is still current, nor for a writer that had read all
 * before the input was found. The workflow's own members count only by version, and only against what the member has found itself.
 *
 * @param step with its instance
 * @param log asks home for the findings that the member relies on
 */
record OvertakenOutputs(WorkflowStep step, Overlay overlay, RunFindings run, Function<WorkflowStep, MemberFindings> log)
        implements EarlierReads {
    private static final int ASKED_AT_ONCE = 16;

    @Override
    public long workflow() {
        return step.getInstance() | 1;
    }

    @Override
    public Map<ObjectName, Long> versions() {
        return named().collect(
                        Collectors.toMap(input -> ObjectName.parse(input.getObject()), WorkflowInput::getVersion));
    }

    @Override
    public boolean hasOthers() {
        return step.getInputs().getOthersCount() > 0;
    }

    @Override
    public List<ReadRange> ranges(boolean listsKeys) {
        return Stream.concat(
                        step.getInputs().getOthersList().stream(),
                        named().filter(input -> input.getIsMissing() || !listsKeys)
                                .map(input -> ReadRanges.of(input.getObject(), input.getReadBy())))
                .toList();
    }

    private Stream<WorkflowInput> named() {
        return step.getInputs().getNamedList().stream()
                .filter(input ->
                        overlay.lastFound(input.getObject()).isEmpty() && !overlay.hasWritten(input.getObject()));
    }

    @Override
    public Optional<ObjectName> findOvertaken(Map<ObjectName, MadeFrom> outputs, Present present) {
        if (!hasOthers() && named().findAny().isEmpty()) {
            return Optional.empty();
        }
        List<Rivals> suspects = new ArrayList<>();
        outputs.forEach((name, madeFrom) -> suspects.add(rivalsAt(name, new OutputProvenance(madeFrom))));
        suspects.removeIf(rivals -> !mayBeAhead(rivals));
        if (suspects.isEmpty()) {
            return Optional.empty();
        }
        MemberFindings earlier = log.apply(step);
        if (earlier.getIsPartial()) {
            return suspects.stream()
                    .filter(this::isFromAnotherSinceTheStart)
                    .map(Rivals::output)
                    .findFirst();
        }
        var known = new KnownInputs(earlier, run.findings());
        return known.ofEarlierSteps()
                .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, input -> overtakenBy(input, suspects, known, present)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** The writers of one output, as far as they were not this workflow. */
    private record Rivals(ObjectName output, Map<Long, Use> usesOfAll, List<ReadRange> ranges, long lastUse) {}

    /** An output that the step has looked at is more often updated than replaced, by so many that their first inputs are forgotten. */
    private Rivals rivalsAt(ObjectName output, OutputProvenance history) {
        boolean isUpdated = overlay.lastFound(output.toString()).isPresent();
        List<ReadRange> ranges = Stream.concat(
                        history.ranges().stream(), history.forgotten().filter(_ -> !isUpdated).stream())
                .filter(range -> range.getWorkflow() != workflow())
                .toList();
        long lastUse = history.uses().values().stream()
                .filter(use -> use.workflow() != workflow())
                .mapToLong(Use::readBy)
                .max()
                .orElse(0);
        return new Rivals(output, history.uses(), ranges, lastUse);
    }

    /** Spares home the question whenever an output is from before the workflow began. */
    private boolean mayBeAhead(Rivals rivals) {
        // All other members are in the root's past, and a child's first step has only what its parent found.
        boolean mayLagASibling = step.getMember() > 0 && step.getCheckpoints() > 0;
        return isFromAnotherSinceTheStart(rivals)
                || (mayLagASibling
                        && hasOthers()
                        && isUsedByThis(rivals.usesOfAll().values()))
                || named().anyMatch(input -> useOf(input.getObject(), rivals)
                        .filter(use -> use.version() > input.getVersion())
                        .filter(use -> mayLagASibling || use.workflow() != workflow())
                        .isPresent());
    }

    private boolean isFromAnotherSinceTheStart(Rivals rivals) {
        return rivals.lastUse() >= step.getStartedRank()
                || rivals.ranges().stream().anyMatch(range -> range.getReadBy() >= step.getStartedRank());
    }

    private boolean isUsedByThis(Collection<Use> uses) {
        return uses.stream().anyMatch(use -> use.workflow() == workflow());
    }

    private Optional<ObjectName> overtakenBy(Input input, List<Rivals> suspects, KnownInputs known, Present present) {
        Optional<ObjectName> output = suspects.stream()
                .filter(rivals -> mayHaveSeenLater(rivals, input))
                .map(Rivals::output)
                .findFirst();
        if (!input.finding().hasPage()) {
            return output.filter(_ -> hasChanged(input.finding(), present));
        } else if (output.isEmpty() && suspects.stream().allMatch(rivals -> rivals.lastUse() < input.began())) {
            return Optional.empty();
        }
        EffectAnswer now = present.list(PageDigests.questionOf(input.finding().getPage()));
        if (!PageDigests.isOutdatedBy(input.finding().getPage(), now)) {
            return Optional.empty();
        }
        return output.or(() -> suspects.stream()
                .filter(rivals -> now instanceof EffectAnswer.Listing(var entries)
                        && entries.stream().anyMatch(entry -> hasLookedUpSince(rivals, entry.key(), input, known)))
                .map(Rivals::output)
                .findFirst());
    }

    private boolean mayHaveSeenLater(Rivals rivals, Input input) {
        Finding finding = input.finding();
        String subject = input.subject();
        boolean isOfOneObject = RunFindings.isOfOneObject(finding);
        boolean isInARange = rivals.ranges().stream()
                .anyMatch(range -> range.getReadBy() >= input.began()
                        && (isOfOneObject ? ReadRanges.includes(range, subject) : ReadRanges.overlaps(range, subject)));
        if (isInARange || finding.hasPage()) {
            return isInARange;
        } else if (!isOfOneObject) {
            return rivals.lastUse() >= input.began();
        }
        return useOf(subject, rivals)
                .filter(use -> finding.hasObject()
                        ? use.version() > finding.getVersion() && !(input.isInherited() && use.workflow() == workflow())
                        : isLaterByAnother(use, input))
                .isPresent();
    }

    private boolean hasLookedUpSince(Rivals rivals, String listed, Input page, KnownInputs known) {
        return !overlay.hasWritten(listed)
                && useOf(listed, rivals)
                        .filter(use -> isLaterByAnother(use, page) && !known.isAbreastOf(listed, use.version()))
                        .isPresent();
    }

    private boolean isLaterByAnother(Use use, Input input) {
        return use.workflow() != workflow() && use.readBy() >= input.began();
    }

    private static Optional<Use> useOf(String object, Rivals rivals) {
        return StoreEffects.nameOf(object)
                .map(name -> rivals.usesOfAll().get(name.hash().value()));
    }

    private static boolean hasChanged(Finding finding, Present present) {
        if (!finding.hasObject()) {
            return !finding.hasOfRendition() || !present.isCurrent(finding.getOfRendition());
        }
        StoredKey now = present.lookUp(finding.getObject());
        return finding.getIsMissing() ? now.getExists() : now.getVersion() != finding.getVersion();
    }
}
