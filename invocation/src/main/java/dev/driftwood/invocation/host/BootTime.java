package dev.driftwood.invocation.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** When this machine booted. Starting a process or a container again does not change that. */
public final class BootTime {
    private static final String LABEL = "btime ";

    private BootTime() {}

    /** A kernel that does not say is taken never to have rebooted. */
    public static Instant read() {
        try {
            return Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.startsWith(LABEL))
                    .map(line -> Instant.ofEpochSecond(Long.parseLong(line.substring(LABEL.length()))))
                    .findFirst()
                    .orElse(Instant.EPOCH);
        } catch (IOException _) {
            return Instant.EPOCH;
        }
    }
}
