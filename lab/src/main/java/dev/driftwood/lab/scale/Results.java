package dev.driftwood.lab.scale;

import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one part of a load saw, or several together.
 *
 * @param parts how many these are
 * @param startSecond when the first step began, since 1970
 * @param readBack outputs that were read again at the end, and compared
 * @param wrong answers and outputs, of which {@code examples} describes a few
 */
public record Results(
        int parts, long startSecond, List<Score> scores, long readBack, long wrong, List<String> examples) {
    public static final String FILE = "results.json";

    static final int MAX_EXAMPLES = 10;

    /**
     * Adds up the parts' folders in a new one, which the history checker can read. Parts share no invocation and no
     * written object, so no check compares the clocks of two of them.
     */
    public static Results merge(List<Path> parts, Path dir) {
        Results sum = parts.stream()
                .map(part -> Json.read(part.resolve(FILE), Results.class))
                .reduce(Results::plus)
                .orElseThrow();
        Json.write(Folders.create(dir).resolve(FILE), sum);
        if (Files.exists(parts.getFirst().resolve(History.EVENTS_FILE))) {
            joinHistories(parts, dir.resolve(History.EVENTS_FILE));
        }
        return sum;
    }

    /** A history has one audit, which here lasts from the first part's beginning its own to the last one's ending. */
    private static void joinHistories(List<Path> parts, Path file) {
        var audit = new Span(Span.NEVER, 0);
        try (var whole = new LineFile<Event>(file)) {
            for (Path part : parts) {
                List<Event> events = History.readFrom(part).events();
                if (events.isEmpty() || !(events.getLast() instanceof Event.Audited(Span own))) {
                    throw new CommandException(part + " has no audit: its load did not finish");
                }
                events.subList(0, events.size() - 1).forEach(whole::add);
                audit = new Span(Math.min(audit.start(), own.start()), Math.max(audit.end(), own.end()));
            }
            whole.add(new Event.Audited(audit));
        }
    }

    public String table() {
        return lines(Score.HEADING, scores.stream().map(Score::row));
    }

    public String checks() {
        return lines(
                "Parts: %d. Outputs read back: %,d. Wrong: %,d.".formatted(parts, readBack, wrong), examples.stream());
    }

    private static String lines(String first, Stream<String> rest) {
        return Stream.concat(Stream.of(first), rest).collect(joining("\n", "", "\n"));
    }

    private Results plus(Results other) {
        if (scores.size() != other.scores.size() || startSecond != other.startSecond) {
            throw new CommandException("these parts are not of one load: their steps or their starts differ");
        }
        return new Results(
                parts + other.parts,
                startSecond,
                IntStream.range(0, scores.size())
                        .mapToObj(i -> scores.get(i).plus(other.scores.get(i)))
                        .toList(),
                readBack + other.readBack,
                wrong + other.wrong,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(MAX_EXAMPLES)
                        .toList());
    }
}
