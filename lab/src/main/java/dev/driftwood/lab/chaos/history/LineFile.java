package dev.driftwood.lab.chaos.history;

import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new file of one JSON value a line. Any thread may add to it, and it can be read while it grows. */
public final class LineFile<T> implements AutoCloseable {
    private final Path file;
    private final Writer writer;

    public LineFile(Path file) {
        this.file = file;
        try {
            this.writer = Files.newBufferedWriter(file);
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    public void add(T value) {
        String line = Json.compact(value) + "\n";
        try {
            writer.write(line);
            writer.flush();
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    @Override
    public void close() {
        try {
            writer.close();
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    private CommandException cannotWrite(IOException cause) {
        return new CommandException("cannot write " + file + ": " + cause, cause);
    }
}
