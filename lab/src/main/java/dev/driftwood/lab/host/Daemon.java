package dev.driftwood.lab.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A server that is no node, such as nginx. It ends when it is closed, or with the platform thread that started it. */
public final class Daemon implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(50);

    private final Process process;
    private final Path log;

    public Daemon(ExternalCommand server, Path log) {
        this.log = log;
        try {
            process = new ProcessBuilder(server.inside(ExternalCommand.of("setpriv", "--pdeathsig", "TERM"))
                            .command())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
        } catch (IOException e) {
            throw new CommandException("cannot start " + server.command() + ": " + e.getMessage(), e);
        }
    }

    /** Waits until it serves, or else ends it and throws its log. */
    public Daemon await(BooleanSupplier serves) {
        for (var deadline = Deadline.after(PATIENCE); !serves.getAsBoolean(); ) {
            if (!process.isAlive() || !deadline.pause(POLL)) {
                close();
                throw new CommandException("a server did not start. " + log + " says: " + Folders.read(log));
            }
        }
        return this;
    }

    /** With that of its children. */
    public Duration cpuTime() {
        return Stream.concat(Stream.of(process.toHandle()), process.children())
                .map(each -> HostProcess.of(each.pid()).cpuTime())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        if (process.isAlive()) {
            HostProcess.of(process.pid()).terminate(PATIENCE);
        }
    }
}
