package dev.driftwood.lab.chaos.history;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** A whole campaign, as it is kept in a folder. */
public record History(List<Event> events, List<Fault> faults) {
    public static final String EVENTS_FILE = "history.jsonl";
    public static final String FAULTS_FILE = "faults.jsonl";

    /** A folder without a fault log holds a campaign without faults. */
    public static History readFrom(Path dir) {
        Path faults = dir.resolve(FAULTS_FILE);
        return new History(
                read(dir.resolve(EVENTS_FILE), Event.class),
                Files.exists(faults) ? read(faults, Fault.class) : List.of());
    }

    public <T extends Event> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** In the order in which they were sent. */
    public List<Call> calls() {
        return all(Call.class).stream()
                .sorted(Comparator.comparingLong(call -> call.span().start()))
                .toList();
    }

    private static <T> List<T> read(Path file, Class<T> type) {
        try (var lines = Files.lines(file)) {
            return lines.filter(line -> !line.isBlank())
                    .map(line -> Json.parse(line, type))
                    .toList();
        } catch (IOException e) {
            throw new CommandException("cannot read " + file + ": " + e, e);
        }
    }
}
