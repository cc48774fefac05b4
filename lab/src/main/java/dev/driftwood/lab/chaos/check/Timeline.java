package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Event.Incident;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Calls and faults in order of time, in UTC, for a person to lay beside the nodes' logs. */
final class Timeline {
    private static final long SECOND = 1_000_000;
    private static final long MARGIN = SECOND;
    private static final long FAULT_MARGIN = 30 * SECOND;
    private static final int CALLS_AT_EACH_END = 25;
    private static final DateTimeFormatter CLOCK =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private final History history;
    private final List<Call> calls;

    private record Line(long time, String text) {}

    Timeline(History history) {
        this.history = history;
        this.calls = history.calls();
    }

    /** Every fault, and how many replies of each kind came in each second. */
    String overview() {
        Stream<Line> tallies = calls.stream()
                .collect(groupingBy(
                        call -> call.span().end() / SECOND, groupingBy(Timeline::gist, TreeMap::new, counting())))
                .entrySet()
                .stream()
                .map(second -> new Line(second.getKey() * SECOND, "    " + second.getValue()));
        return render(Stream.concat(tallies, troubles(new Span(0, Span.NEVER))));
    }

    /** The calls that touch a violation's subject, among the faults of that time. */
    String storyOf(Violation violation) {
        Span span = violation.span();
        var around = new Span(span.start() - MARGIN, span.end() + MARGIN);
        List<Call> told = calls.stream()
                .filter(call -> call.span().overlaps(around) && touches(call, violation.subject()))
                .toList();
        Stream<Line> lines = told.stream().map(Timeline::describe);
        if (told.size() > 2 * CALLS_AT_EACH_END) {
            List<Line> all = lines.toList();
            int resumed = all.size() - CALLS_AT_EACH_END;
            var gap = new Line(all.get(CALLS_AT_EACH_END).time(), "... " + (resumed - CALLS_AT_EACH_END) + " more");
            lines = Stream.of(all.subList(0, CALLS_AT_EACH_END), List.of(gap), all.subList(resumed, all.size()))
                    .flatMap(List::stream);
        }
        long start = told.isEmpty() ? span.start() : told.getFirst().span().start();
        return render(Stream.concat(lines, troubles(new Span(start - FAULT_MARGIN, around.end()))));
    }

    private Stream<Line> troubles(Span span) {
        Stream<Line> faults = history.faults().stream()
                .filter(fault -> fault.span().overlaps(span))
                .flatMap(fault -> Stream.of(
                        new Line(fault.span().start(), ">>> " + fault.name()),
                        new Line(fault.span().end(), "<<< " + fault.name() + " is over")));
        Stream<Line> incidents = history.all(Incident.class).stream()
                .filter(incident -> span.overlaps(new Span(incident.time(), incident.time())))
                .map(incident -> new Line(incident.time(), "!!! " + incident.node() + " " + incident.what()));
        return Stream.concat(faults, incidents);
    }

    private static boolean touches(Call call, String subject) {
        return switch (call.request()) {
            case Request.Listing(String prefix) -> subject.startsWith(prefix);
            case Request.Invoke invoke
            when invoke.script().steps().stream().anyMatch(step -> step.keys().contains(subject)) -> true;
            default ->
                call.request().subject().equals(subject)
                        || (call.reply() instanceof Reply.Standing standing
                                && standing.writes().stream()
                                        .anyMatch(write -> write.key().equals(subject)));
        };
    }

    private static Line describe(Call call) {
        String request = switch (call.request()) {
            case Request.Invoke invoke ->
                "Invoke %s as %s %s"
                        .formatted(
                                invoke.function(),
                                invoke.script().author(),
                                invoke.script().steps().stream()
                                        .map(step -> step.action() + "" + step.keys())
                                        .collect(joining(" ")));
            case Request other -> other.toString();
        };
        String reply = switch (call.reply()) {
            case Reply.Listed(var sizes) -> sizes.size() + " objects";
            case Reply.Found found -> "version " + found.version() + ", " + found.content();
            case Reply other -> other.toString();
        };
        return new Line(
                call.span().start(),
                "%s %s%n%14s-> %s %s"
                        .formatted(call.node(), request, "", clock(call.span().end()), reply));
    }

    static String gist(Call call) {
        return switch (call.reply()) {
            case Reply.Standing standing -> standing.accepted() ? standing.state() : "" + standing.status();
            case Reply.Problem problem -> "" + problem.status();
            case Reply.NeverSent _ -> "no connection";
            case Reply.Silence _ -> "no reply";
            default -> "ok";
        };
    }

    private static String render(Stream<Line> lines) {
        return lines.sorted(Comparator.comparingLong(Line::time))
                .map(line -> clock(line.time()) + "  " + line.text() + "\n")
                .collect(joining());
    }

    private static String clock(long micros) {
        return CLOCK.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }
}
