package dev.driftwood.invocation.simulation;

import java.time.Duration;

/** One shard's log, which has one entry in flight. A command waits for that entry, and then for its own. */
final class SimulatedLog {
    private long lastBeginsAt;
    private long lastEndsAt;

    /** Returns how long it will be until the command is committed. */
    Duration append(long now, Duration commit) {
        if (now >= lastBeginsAt) {
            lastBeginsAt = Math.max(now, lastEndsAt);
            lastEndsAt = lastBeginsAt + commit.toNanos();
        }
        return Duration.ofNanos(lastEndsAt - now);
    }
}
