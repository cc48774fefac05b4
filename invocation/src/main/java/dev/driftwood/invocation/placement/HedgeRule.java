package dev.driftwood.invocation.placement;

import dev.driftwood.invocation.wire.Progress;
import java.time.Duration;

/**
 * Whether a second attempt is worth its cost: the first would be late, and one that began now on a usual node would overtake it by
 * far. So a call that is only heavy is left alone, and so is one that queues no longer than any other would.
 *
 * @param usualWait for a core, on other nodes
 * @param usualCpuShare how much of a core a running function gets there
 */
public record HedgeRule(Duration usualWait, double usualCpuShare) {
    /** Most calls have reached their commits by this age. A rival that starts just after it can still do the heaviest of them in time. */
    public static final Duration FIRST_LOOK = Duration.ofMillis(400);

    /** For a second attempt's start, look-up and move. */
    private static final Duration TIME_TO_RESTART = Duration.ofMillis(50);

    /** Forecasts err, and a near thing would double a call to gain nothing. */
    private static final double LEAST_LEAD = 1.5;

    private static final int ON_TIME_IN_CPU_TIMES = 3;

    /** @param usualCpu of whole calls of its function, which stands for the legs and tasks that the first has not come to */
    public boolean isWorthHedging(Progress first, Duration age, Duration usualCpu) {
        double cpuLeft = (double) first.getCpuLeftNanos();
        double cpu = Math.max((double) usualCpu.toNanos(), (double) first.getCpuUsedNanos() + cpuLeft);
        // A wait is expected to go on for as long again as it has been in vain.
        double left = switch (first.getState()) {
            case COMPUTES -> cpuLeft / first.getCpuShare();
            case WAITS -> cpuLeft / first.getCpuShare() + (double) first.getLostNanos();
            case AWAITS_TASKS -> (double) first.getLostNanos() - cpu / usualCpuShare;
            case CANNOT_BE_OVERTAKEN, UNRECOGNIZED -> 0;
            case MISSING -> Double.POSITIVE_INFINITY;
        };
        double due = Math.max((double) AttemptTrace.DUE_AFTER.toNanos(), ON_TIME_IN_CPU_TIMES * cpu);
        double second = (double) TIME_TO_RESTART.plus(usualWait).toNanos() + cpu / usualCpuShare;
        return (double) age.plus(AttemptTrace.TIME_TO_COMMIT).toNanos() + left > due && left > LEAST_LEAD * second;
    }
}
