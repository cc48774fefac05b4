package dev.driftwood.invocation.home;

import java.time.Duration;
import java.time.Instant;

/**
 * When this node's machine booted and its process started, by the clock that the nodes share. Each is that clock's reading less a time
 * that this machine has measured itself, so it can be compared with what another node has read.
 */
public record Uptime(Instant bootedAt, Instant startedAt, Instant now) {
    /** The shared clock's readings on two nodes differ by the time that a message takes. */
    private static final Duration PRECISION = Duration.ofMillis(500);

    /** A reading that lies in the future is from before all nodes restarted, since only that sets the clock back. */
    boolean hasStartedSince(Instant reading) {
        return reading.isBefore(startedAt) || reading.isAfter(now.plus(PRECISION));
    }

    boolean hasBootedSince(Instant reading) {
        return reading.plus(PRECISION).isBefore(bootedAt);
    }
}
