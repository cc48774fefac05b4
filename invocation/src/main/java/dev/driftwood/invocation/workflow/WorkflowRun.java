package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.wire.WorkflowReport;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One run of a workflow, from its start or a retry to its next end. A request that names it cannot reach a later one, however long it
 * is on its way.
 */
public record WorkflowRun(long instance, int retries, boolean hasEnded) {
    private static final Pattern FORM = Pattern.compile("(\\p{XDigit}{16})-(\\d{1,9})(-ended)?");

    public static WorkflowRun of(WorkflowReport report) {
        return new WorkflowRun(
                report.getWorkflow().getRequest().getSeed(),
                report.getWorkflow().getRetries(),
                Workflows.stateOf(report) != Workflows.State.RUNNING);
    }

    public static Optional<WorkflowRun> parse(String text) {
        return Optional.of(FORM.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new WorkflowRun(
                        HexFormat.fromHexDigitsToLong(parts.group(1)),
                        Integer.parseInt(parts.group(2)),
                        parts.group(3) != null));
    }

    /** Whether or not it had ended when each was taken. */
    public boolean isSameAs(WorkflowRun other) {
        return instance == other.instance && retries == other.retries;
    }

    public boolean precedes(WorkflowRun other) {
        return instance == other.instance && retries < other.retries;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(instance) + "-" + retries + (hasEnded ? "-ended" : "");
    }
}
