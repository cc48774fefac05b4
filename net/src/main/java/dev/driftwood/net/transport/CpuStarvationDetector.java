package dev.driftwood.net.transport;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node that is busy from one that is <em>starved</em>: far behind its peers although it gets only a fraction of a
 * core, as under a CPU quota or beside a greedy neighbour. A busy node catches up by taking less work. A starved one can
 * barely afford to be a replica, and must take no other work at all. Guarded by its {@link SchedulingDelayMonitor}.
 *
 * <p>A node that has shed its work lags little for that very reason, so a short lag does not show that it is well. It is
 * well once it is seen to get CPU, and so every few seconds it asks for some.
 */
final class CpuStarvationDetector {
    /** A node that is behind has work for at least one core, so if it uses less than this, it is not being given more. */
    private static final double STARVED_BELOW_CORES = 0.4;

    private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

    private static final double WELL_ABOVE_CORES = 0.5;
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();

    /** On a host that is crowded for good, no probe succeeds. A node that keeps up with its peers for this long may try work again. */
    private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    private static final Logger log = LoggerFactory.getLogger(CpuStarvationDetector.class);

    private final LongSupplier cpuNanos;
    private final Consumer<Duration> spin;
    private long probedAt;
    private long sampledAt;
    private long sampledCpu;
    private double cores;
    private long starvedUntil;
    private boolean isStarved;

    /**
     * @param cpuNanos the CPU time that this process has used
     * @param spin keeps another thread busy for so long
     */
    CpuStarvationDetector(LongSupplier cpuNanos, Consumer<Duration> spin, long now) {
        this.spin = spin;
        this.cpuNanos = cpuNanos;
        sampledAt = now;
        sampledCpu = cpuNanos.getAsLong();
    }

    static void spinInBackground(Duration time) {
        Deadline end = Deadline.after(time);
        Thread.ofPlatform().name("cpu-probe").daemon().start(() -> {
            while (!end.hasPassed()) {
                Thread.onSpinWait();
            }
        });
    }

    /**
     * Returns whether the node is starved now.
     *
     * @param hasBeenSwamped whether it has been far behind its peers for a second, which starvation begins with
     * @param isBehind whether it lags noticeably more than they do, which is enough for starvation to go on
     */
    boolean update(long now, boolean hasBeenSwamped, boolean isBehind) {
        if (now - sampledAt >= SAMPLE_NANOS) {
            long cpu = cpuNanos.getAsLong();
            cores = (double) (cpu - sampledCpu) / (double) (now - sampledAt);
            sampledAt = now;
            sampledCpu = cpu;
            if (isStarved && !hasBeenSwamped && now - probedAt >= PROBE_INTERVAL_NANOS) {
                probedAt = now;
                spin.accept(Duration.ofNanos(SAMPLE_NANOS));
            }
        }
        boolean wasStarved = isStarved;
        if (cores < STARVED_BELOW_CORES && (hasBeenSwamped || (isStarved && isBehind))) {
            starvedUntil = now + RETRY_NANOS;
            isStarved = true;
        }
        isStarved = isStarved && cores < WELL_ABOVE_CORES && starvedUntil - now > 0;
        if (isStarved && !wasStarved) {
            log.warn("This node gets {}% of a core, so it drops all work but consensus", Math.round(100 * cores));
        } else if (wasStarved && !isStarved) {
            log.info("This node is no longer starved of CPU");
        }
        return isStarved;
    }
}
