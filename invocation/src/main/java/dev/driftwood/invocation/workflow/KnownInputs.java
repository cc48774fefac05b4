package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.home.LedgerTable.parse;

import dev.driftwood.invocation.wire.Finding;
import dev.driftwood.invocation.wire.Findings;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.StepFindings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The latest answer that a member has had to each of its questions. */
final class KnownInputs {
    /** It was found between those readings of the {@code RankClock}. */
    record Input(Finding finding, long began, long ended, boolean isInherited) {
        String subject() {
            return RunFindings.subjectOf(finding);
        }
    }

    /** The time of what the running step has found. */
    private static final long NOW = Long.MAX_VALUE;

    private final Map<String, Input> byQuestion = new HashMap<>();

    KnownInputs(MemberFindings earlier, List<Finding> ofThisStep) {
        for (StepFindings step : earlier.getStepsList()) {
            parse(Findings.parser(), step.getFindings()).getFindingsList().stream()
                    .filter(finding -> !(step.getHasFailed() && finding.hasWritten()))
                    .forEach(finding ->
                            add(new Input(finding, step.getBegan(), step.getEnded(), step.getIsInherited())));
        }
        ofThisStep.forEach(finding -> add(new Input(finding, NOW, NOW, false)));
    }

    /** Those that running the step again would not renew. */
    Stream<Input> ofEarlierSteps() {
        return byQuestion.values().stream()
                .filter(input -> input.began() != NOW && !input.finding().hasWritten() && !wasListedAnew(input));
    }

    /** Whether the member has written the object, or has seen this version or a later one. */
    boolean isAbreastOf(String object, long version) {
        Input known = byQuestion.get(object);
        return known != null && (known.finding().hasWritten() || known.finding().getVersion() >= version);
    }

    private void add(Input input) {
        byQuestion.merge(RunFindings.questionOf(input.finding()), input, KnownInputs::laterOf);
    }

    /** The pages of another listing of the same prefix may begin elsewhere. */
    private boolean wasListedAnew(Input input) {
        if (!input.finding().hasPage()) {
            return false;
        }
        Finding.Builder firstPage = input.finding().toBuilder();
        firstPage.getPageBuilder().clearAfter();
        Input first = byQuestion.get(RunFindings.questionOf(firstPage.build()));
        return first != null && first.began() > input.ended();
    }

    /** Of two steps that ran side by side, one that wrote the object counts, and otherwise the one that found the later version. */
    private static Input laterOf(Input one, Input other) {
        if (one.began() > other.ended() || other.began() > one.ended()) {
            return one.began() > other.began() ? one : other;
        } else if (one.finding().hasWritten() || other.finding().hasWritten()) {
            return one.finding().hasWritten() ? one : other;
        } else if (one.finding().getVersion() != other.finding().getVersion()) {
            return one.finding().getVersion() > other.finding().getVersion() ? one : other;
        }
        return one.began() > other.began() ? one : other;
    }
}
