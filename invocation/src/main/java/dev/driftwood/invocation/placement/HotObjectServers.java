package dev.driftwood.invocation.placement;

import java.time.Duration;

/**
 * The nodes that share the work on one object: its holders and, while it is too hot for them, deputies.
 *
 * <p>Every gateway ranks the other nodes alike, on the {@link MemberRing}, and hears the same heat from the holders. So without a word between them,
 * all send their work to the same few deputies, and each of those reads the object often enough to keep a copy. Nodes
 * drawn at random would each pull it once, and never be asked again.
 */
public final class HotObjectServers {
    /** Of a node's cores, for one object. The rest is for everyone else's work. */
    private static final double MOST_SHARE = 0.25;

    /** What a leg costs beyond its guest code: arriving, reading, and saying that it has ended. */
    private static final long OVERHEAD_NANOS = Duration.ofMillis(2).toNanos();

    /** With fewer runs than this, a deputy's copy would not pay. */
    private static final int LEAST_RUNS_PER_SECOND = 5;

    private HotObjectServers() {}

    /** Holders included, though there may be more of those. */
    public static int countFor(double opensPerSecond, LegForecast leg, int coresOfANode) {
        double cores = opensPerSecond * (double) (leg.cpuNanos() + OVERHEAD_NANOS) / 1e9;
        double mostThatPay = opensPerSecond / LEAST_RUNS_PER_SECOND;
        return (int) Math.min(Math.ceil(cores / (MOST_SHARE * coresOfANode)), mostThatPay);
    }
}
