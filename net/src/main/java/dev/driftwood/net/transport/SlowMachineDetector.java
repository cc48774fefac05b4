package dev.driftwood.net.transport;

import java.time.Duration;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's {@link ConfirmationTimes} with the median of its peers'. A flood, or a host that starves all nodes, slows them
 * alike, and so makes none slow. One thread updates it, and any may ask.
 *
 * <p>There are two degrees. Leading takes little CPU and holds up everybody's calls, so a node that is <em>slow</em> gives that up
 * early. Its cores are still worth having, so only one that is <em>very slow</em> is sent no functions.
 */
final class SlowMachineDetector {
    /** A call waits for about six confirmations. A smaller difference is not worth an election. */
    private static final long LEAST_EXCESS_MICROS = Duration.ofMillis(20).toNanos() / 1000;

    private static final long VERY_SLOW_FROM_MICROS = Duration.ofMillis(50).toNanos() / 1000;
    private static final int VERY_SLOW_OVER_PEERS = 4;
    private static final int FEWEST_PEERS_COMPARED = 2;

    /** A node that has been relieved of its leads may look quick for that very reason. */
    private static final long PERIODS_HELD_DOWN = PeerTable.HOLD_DOWN.dividedBy(ConfirmationTimes.PERIOD);

    private static final Logger log = LoggerFactory.getLogger(SlowMachineDetector.class);

    private final ConfirmationTimes own = new ConfirmationTimes();
    private volatile long periodsLeftSlow;
    private volatile boolean isVerySlow;

    ConfirmationTimes confirmations() {
        return own;
    }

    boolean isSlow() {
        return periodsLeftSlow > 0;
    }

    boolean isVerySlow() {
        return isVerySlow;
    }

    /** @param reportsMicros what peers have just said of themselves, which is zero for those that confirm nothing */
    void endPeriod(LongStream reportsMicros) {
        long lasting = own.endPeriod();
        long left = Math.max(0, periodsLeftSlow - 1);
        long[] ofPeers = reportsMicros.filter(micros -> micros > 0).sorted().toArray();
        long usual = ofPeers.length < FEWEST_PEERS_COMPARED ? 0 : ofPeers[ofPeers.length / 2];
        long tolerated = Math.max(usual, LEAST_EXCESS_MICROS);
        // A node near the limit would otherwise hand its leads to and fro.
        boolean staysSlow = isSlow() && own.typicalMicros() - usual > tolerated / 2;
        if (usual > 0 && (lasting - usual > tolerated || staysSlow)) {
            if (!isSlow()) {
                log.warn(
                        "This node takes {} ms to confirm a write, and its peers {} ms, so it leaves its leads to them",
                        lasting / 1000,
                        usual / 1000);
            }
            left = PERIODS_HELD_DOWN;
        }
        periodsLeftSlow = left;
        isVerySlow = usual > 0 && lasting >= VERY_SLOW_FROM_MICROS && lasting > VERY_SLOW_OVER_PEERS * usual;
    }
}
