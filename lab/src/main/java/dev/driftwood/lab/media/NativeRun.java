package dev.driftwood.lab.media;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** What the native build of a shipped function did with a job. Its CPU time starts at the function's {@code main}. */
public final class NativeRun {
    private static final Pattern CPU_REPORT = Pattern.compile("cpu_ns (\\d+)\n");

    private final Duration cpu;
    private final byte[] output;

    private NativeRun(Duration cpu, byte[] output) {
        this.cpu = cpu;
        this.output = output;
    }

    /** Runs it now, on the files under {@code objects}, and leaves them as they were. */
    public static NativeRun of(Job job, Path objects) {
        return of(job, objects, Checkout.root(), Optional.empty());
    }

    /** @param renditions where it keeps intermediates, if it is to be like a cluster that makes them */
    static NativeRun of(Job job, Path objects, Path checkout, Optional<Path> renditions) {
        Request request = job.to("native-" + UUID.randomUUID() + "/output", 0);
        Path program = checkout.resolve("build/native").resolve(job.function());
        String printed = ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_OBJECTS=" + objects,
                        "DRIFTWOOD_RENDITIONS=" + renditions.map(Path::toString).orElse(""),
                        program.toString(),
                        Json.compact(request.arguments()))
                .run();
        Path file = objects.resolve(request.output());
        byte[] output = Folders.readBytes(file);
        Folders.delete(file.resolveSibling(""));
        var report = CPU_REPORT.matcher(printed);
        if (!report.find()) {
            throw new CommandException(program + " did not report its CPU time: " + printed);
        }
        return new NativeRun(Duration.ofNanos(Long.parseLong(report.group(1))), output);
    }

    public Duration cpu() {
        return cpu;
    }

    public byte[] output() {
        return output.clone();
    }
}
