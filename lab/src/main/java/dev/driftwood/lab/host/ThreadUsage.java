package dev.driftwood.lab.host;

import org.jspecify.annotations.Nullable;

/**
 * What one thread, or several together, have had of the cores.
 *
 * @param switches how often it was given a core
 */
public record ThreadUsage(String name, long cpuNanos, long switches) {
    public ThreadUsage plus(ThreadUsage other) {
        return new ThreadUsage(name, cpuNanos + other.cpuNanos, switches + other.switches);
    }

    public ThreadUsage since(@Nullable ThreadUsage earlier) {
        return earlier == null ? this : new ThreadUsage(name, cpuNanos - earlier.cpuNanos, switches - earlier.switches);
    }
}
