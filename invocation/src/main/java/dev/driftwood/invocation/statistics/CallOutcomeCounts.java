package dev.driftwood.invocation.statistics;

import dev.driftwood.invocation.wire.CallCounts;

/**
 * How some calls ended, with a histogram of their waits. The buckets are the same on every node, so tallies can be added up,
 * which percentiles cannot. Not thread-safe.
 */
public final class CallOutcomeCounts {
    /** So a percentile is at most 19% too high. */
    private static final int BUCKETS_PER_DOUBLING = 4;

    /** The last one holds every wait of over 15 minutes. */
    private static final int BUCKETS = 20 * BUCKETS_PER_DOUBLING + 1;

    private final long[] waits = new long[BUCKETS];
    private long succeeded;
    private long failed;
    private long refused;
    private long cpuMicros;
    private long totalWaitMillis;
    private long longestWaitMillis;

    void countEnded(boolean hasFailed, long waitMillis, long usedCpuMicros) {
        cpuMicros += usedCpuMicros;
        if (hasFailed) {
            failed++;
        } else {
            succeeded++;
        }
        totalWaitMillis += waitMillis;
        longestWaitMillis = Math.max(longestWaitMillis, waitMillis);
        waits[
                Math.clamp(
                        (long) Math.ceil(BUCKETS_PER_DOUBLING * Math.log((double) waitMillis) / Math.log(2)),
                        0,
                        BUCKETS - 1)]++;
    }

    void countRefused() {
        refused++;
    }

    void add(CallCounts other) {
        succeeded += other.getSucceeded();
        failed += other.getFailed();
        refused += other.getRefused();
        cpuMicros += other.getCpuMicros();
        totalWaitMillis += other.getTotalWaitMillis();
        longestWaitMillis = Math.max(longestWaitMillis, other.getLongestWaitMillis());
        other.getWaitsMap().forEach((bucket, count) -> waits[bucket] += count);
    }

    CallCounts counts() {
        CallCounts.Builder counts = CallCounts.newBuilder()
                .setSucceeded(succeeded)
                .setFailed(failed)
                .setRefused(refused)
                .setCpuMicros(cpuMicros)
                .setTotalWaitMillis(totalWaitMillis)
                .setLongestWaitMillis(longestWaitMillis);
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            if (waits[bucket] > 0) {
                counts.putWaits(bucket, waits[bucket]);
            }
        }
        return counts.build();
    }

    /** The wait that this share of the ended calls did not exceed, or 0 if there were none. */
    public static long percentileMillis(CallCounts counts, double share) {
        double rank = share * (counts.getSucceeded() + counts.getFailed());
        long seen = 0;
        for (int bucket = 0; bucket < BUCKETS - 1; bucket++) {
            seen += counts.getWaitsOrDefault(bucket, 0);
            if (seen >= rank) {
                long bound = Math.round(Math.pow(2, (double) bucket / BUCKETS_PER_DOUBLING));
                return Math.min(bound, counts.getLongestWaitMillis());
            }
        }
        return counts.getLongestWaitMillis();
    }
}
