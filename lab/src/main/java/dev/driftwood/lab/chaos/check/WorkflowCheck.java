package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Judges a run of {@code functions/chaos/workflow.c} by the log to which each of its steps appends a line. */
public final class WorkflowCheck {
    public static final String ROOT = "r";
    public static final int DEPTH = 2;

    private static final String CANCELLED = ".cancelled";

    /** Each line of a whole run, with the lines that must come before it. */
    private final Map<String, List<String>> causes = new HashMap<>();

    private final String result = plan(ROOT, DEPTH, List.of());

    private WorkflowCheck() {}

    public static Optional<Violation> of(Event.Workflow run) {
        return new WorkflowCheck()
                .flawOf(run)
                .map(flaw -> new Violation(Promise.STEP_ONCE, run.id(), run.span(), flaw + ": " + run.lines()));
    }

    /** Returns what the member prints. */
    private String plan(String name, int depth, List<String> callersStep) {
        causes.put(name + ".0", callersStep);
        causes.put(name + ".1", List.of(name + ".0"));
        if (depth == 0) {
            return "(" + name + ")";
        }
        List<String> calling = List.of(name + ".1");
        causes.put(name + "c.0", calling);
        causes.put(name + ".2", List.of(name + (depth > 1 ? "a.2" : "a.1"), name + "b.1", name + "c.0"));
        return "(%s %s %s on_purpose)"
                .formatted(name, plan(name + "a", depth - 1, calling), plan(name + "b", 0, calling));
    }

    private Optional<String> flawOf(Event.Workflow run) {
        Set<String> seen = new HashSet<>();
        for (String line : run.lines()) {
            String member = line.replaceFirst("\\..*", "");
            List<String> before =
                    run.mayBeCancelled() && line.endsWith(CANCELLED) ? List.of(member + ".0") : causes.get(line);
            if (before == null) {
                return Optional.of("the step " + line + " must never be committed");
            } else if (!seen.containsAll(before)) {
                return Optional.of("the step " + line + " came before one of " + before);
            } else if (seen.contains(line)) {
                return Optional.of("the step " + line + " was applied twice");
            } else if (seen.stream()
                    .anyMatch(each -> each.endsWith(CANCELLED) && member.startsWith(each.replace(CANCELLED, "")))) {
                return Optional.of("the step " + line + " came after its own or its caller's last");
            }
            seen.add(line);
        }
        if (run.endings().size() != 1) {
            return Optional.of("it ended as each of " + run.endings());
        } else if (run.linesAtFirstEnding() != run.lines().size()) {
            return Optional.of("it had ended after " + run.linesAtFirstEnding() + " lines");
        }
        String ending = run.endings().getFirst();
        boolean isRight = switch (ending) {
            case Event.Workflow.ABSENT -> !run.wasAccepted() && seen.isEmpty();
            case "cancelled" -> run.mayBeCancelled();
            default -> ending.equals("succeeded " + result) && seen.equals(causes.keySet());
        };
        return isRight ? Optional.empty() : Optional.of("it is " + ending + ", with these steps");
    }
}
