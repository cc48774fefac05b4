package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.driftwood.lab.chaos.check.IsolationCheck.Bystanders;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A verdict in words. */
public record Report(History history, Verdict verdict) {
    public static final String TIMELINE_FILE = "timeline.txt";
    private static final int QUOTED_FOR_EACH_PROMISE = 3;
    private static final int TOLD_FOR_EACH_PROMISE = 10;

    /** Checks the history in a folder, and leaves the timeline beside it. */
    public static Report on(Path dir) {
        return on(dir, IsolationCheck.ON_TIME);
    }

    /** With another limit on time. A test shares its host, and must not measure speed. */
    public static Report on(Path dir, Duration onTime) {
        History history = History.readFrom(dir);
        var report = new Report(history, Verdict.on(history, onTime));
        Folders.replace(dir.resolve(TIMELINE_FILE), report.summary() + report.timeline());
        return report;
    }

    public String summary() {
        CampaignCounts figures = verdict.figures();
        String kinds =
                history.faults().stream().collect(groupingBy(Fault::kind, TreeMap::new, counting())).entrySet().stream()
                        .map(kind -> kind.getValue() + " " + kind.getKey())
                        .collect(joining(", "));
        var text = new StringBuilder("""
                Calls                        %,d
                Faults                       %,d (%s)
                Object requests answered     %s
                Valid invocations succeeded  %s
                  of those accepted          %s
                  and with a majority        %s
                Longest time to an outcome   %s from the first send
                  once accepted              %s with a majority

                """.formatted(
                        figures.calls(),
                        figures.faults(),
                        kinds,
                        figures.objectRequests(),
                        figures.offered(),
                        figures.accepted(),
                        figures.withMajority(),
                        seconds(figures.longestToOutcome()),
                        seconds(figures.longestWithMajority())));
        text.append(triggers()).append(replicas()).append(isolation()).append('\n');
        for (Promise promise : Promise.values()) {
            List<Violation> broken = broken(promise);
            String finding = broken.isEmpty() ? "kept" : "BROKEN x" + broken.size();
            text.append("%-12s %-13s %s%n".formatted(finding, promise, promise.wording()));
            broken.stream()
                    .limit(QUOTED_FOR_EACH_PROMISE)
                    .forEach(violation -> text.append("    %s: %s%n".formatted(violation.subject(), violation.what())));
        }
        return text.toString();
    }

    private String triggers() {
        long lines = history.calls().stream()
                .filter(call -> call.request() instanceof Request.Tally)
                .collect(toMap(Call::request, call -> call, (_, later) -> later))
                .values()
                .stream()
                .mapToLong(call -> call.reply() instanceof Reply.Found found && found.lines() != null
                        ? found.lines().size()
                        : 0)
                .sum();
        return lines == 0 ? "" : "Writes by triggers and jobs  %,d%n%n".formatted(lines);
    }

    private String replicas() {
        long compared = ReplicaCheck.comparedAmong(history.all(Event.Replica.class));
        return compared == 0 ? "" : "Replicas compared at the end %,d%n%n".formatted(compared);
    }

    private String isolation() {
        var text = new StringBuilder("Calls to shards with a majority\n");
        for (Bystanders calls : verdict.bystanders()) {
            text.append("  during %s: %s on time, %s succeeded%n"
                    .formatted(calls.during(), calls.onTime(), calls.succeeded()));
        }
        for (WitnessWait wait : verdict.excuses()) {
            text.append("Excused for %s: %s, in which %s waited for %s%n"
                    .formatted(seconds(wait.span().length()), wait.name(), wait.waiting(), wait.away()));
        }
        for (MemoryCheck memory : MemoryCheck.among(history)) {
            text.append("Memory of %s during %s: %s%n"
                    .formatted(memory.node(), memory.fault().name(), memory.course()));
        }
        Predicate<Call> duringAFault =
                call -> history.faults().stream().anyMatch(fault -> fault.span().overlaps(call.span()));
        List<Call> calls = history.all(Call.class).stream()
                .filter(call -> call.request() instanceof Request.Trespass
                        || (call.request() instanceof Request.Deploy && call.reply() instanceof Reply.Saved))
                .filter(duringAFault)
                .toList();
        long deployed = calls.stream()
                .filter(call -> call.request() instanceof Request.Deploy)
                .count();
        if (!calls.isEmpty()) {
            text.append("During faults, %d deployments returned, and revoked keys were tried %d times%n"
                    .formatted(deployed, calls.size() - deployed));
        }
        return text.toString();
    }

    String timeline() {
        return "\nThe campaign, second by second\n" + new Timeline(history).overview()
                + stories(EnumSet.allOf(Promise.class), TOLD_FOR_EACH_PROMISE);
    }

    /** The calls and faults around the first violations of each of those promises. */
    public String stories(Set<Promise> promises, int violationsOfEach) {
        var timeline = new Timeline(history);
        var text = new StringBuilder();
        for (Promise promise : promises) {
            broken(promise).stream()
                    .limit(violationsOfEach)
                    .forEach(violation -> text.append("%n%s, %s: %s%n%s"
                            .formatted(promise, violation.subject(), violation.what(), timeline.storyOf(violation))));
        }
        return text.toString();
    }

    public List<Violation> broken(Promise promise) {
        return verdict.violations().stream()
                .filter(violation -> violation.promise() == promise)
                .toList();
    }

    private static String seconds(Duration duration) {
        return "%.1f s".formatted((double) duration.toMillis() / 1000);
    }
}
