package dev.driftwood.lab.bench.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** One warm process of sharp, which makes a thumbnail at a time and says how much CPU time that took. */
public final class SharpTimer implements AutoCloseable {
    private final Process node;

    public SharpTimer() {
        SharpService.install();
        ExternalCommand timer = ExternalCommand.of(
                "node", SharpService.home().resolve("timer.mjs").toString());
        try {
            node = new ProcessBuilder(timer.command())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            throw new CommandException("cannot start sharp: " + e.getMessage(), e);
        }
    }

    /** Returns milliseconds, which leave out reading the source and writing the output. */
    public double thumbnail(Path source, Path output, int side) {
        try {
            node.outputWriter(UTF_8).write(Json.compact(List.of(source.toString(), output.toString(), side)) + "\n");
            node.outputWriter(UTF_8).flush();
            String millis = node.inputReader(UTF_8).readLine();
            if (millis == null) {
                throw new CommandException("sharp failed on " + source);
            }
            return Double.parseDouble(millis);
        } catch (IOException e) {
            throw new CommandException("sharp has ended: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        node.destroy();
    }
}
