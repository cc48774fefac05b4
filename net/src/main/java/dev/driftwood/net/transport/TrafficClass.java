package dev.driftwood.net.transport;

/**
 * Each lane has its own connections and its own budget at the receiver, so that none waits behind another. Its packets
 * carry a standard DSCP mark, so that a switch which honours marks does not make them wait either.
 */
public enum TrafficClass {
    /** Votes, appends and heartbeats. */
    CONSENSUS(8, Dscp.LOW_LATENCY),
    /** Small requests: proposals, look-ups, the map. */
    CONTROL(5, Dscp.LOW_LATENCY),
    /** Continuations on their way to their data. */
    CONTINUATION(3, Dscp.STANDARD),
    /** Objects' bytes and snapshots. */
    BULK(3, Dscp.LOW_PRIORITY);

    /** The code points of RFC 4594: AF21, DF and CS1. */
    private static final class Dscp {
        static final int LOW_LATENCY = 18;
        static final int STANDARD = 0;
        static final int LOW_PRIORITY = 8;
    }

    private final int divisor;
    private final int dscp;

    TrafficClass(int divisor, int dscp) {
        this.divisor = divisor;
        this.dscp = dscp;
    }

    /** The mark as the IP header holds it, above two bits that belong to congestion notices. */
    public int trafficClass() {
        return dscp << 2;
    }

    long shareOf(long bytes) {
        return bytes / divisor;
    }
}
