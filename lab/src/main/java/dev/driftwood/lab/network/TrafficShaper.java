package dev.driftwood.lab.network;

import dev.driftwood.net.transport.TrafficClass;
import java.util.List;

/**
 * The {@code tc} commands that make one end of a link behave as a switch's port that honours DSCP marks: three queues,
 * served in order of priority, each sure of a tenth of the link so that none starves.
 */
final class TrafficShaper {
    /** From the most urgent. What is unmarked joins the second. */
    private static final List<TrafficClass> QUEUES =
            List.of(TrafficClass.CONSENSUS, TrafficClass.CONTINUATION, TrafficClass.BULK);

    private static final int FIRST_CLASS = 10;
    private static final int SURE_SHARE = 10;
    /** With a smaller bucket the shaper's timer costs a core. */
    private static final long MIN_BURST_BYTES = 256 * 1024;
    /** On a fast link the bucket holds what arrives in this time. */
    private static final long BURST_MS = 1;
    /** How long a packet may queue, beyond a burst, before it is dropped: a switch's buffer. */
    private static final long BUFFER_MS = 20;

    private TrafficShaper() {}

    static String install(String link, LinkRate rate) {
        var script =
                new StringBuilder("qdisc add dev %s root handle 1: htb default %d\n".formatted(link, FIRST_CLASS + 1));
        script.append(change(link, rate));
        for (int i = 0; i < QUEUES.size(); i++) {
            script.append("filter add dev %s parent 1: protocol ip prio 1 u32 match ip dsfield %#x 0xfc flowid 1:%d\n"
                    .formatted(link, QUEUES.get(i).trafficClass(), FIRST_CLASS + i));
        }
        return script.toString();
    }

    static String change(String link, LinkRate rate) {
        long bits = rate.bitsPerSecond();
        long bytesInAMs = bits / Byte.SIZE / 1000;
        long burst = Math.max(MIN_BURST_BYTES, bytesInAMs * BURST_MS);
        String ceiling = "ceil %dbit cburst %d quantum 65536".formatted(bits, burst);
        var script = new StringBuilder("class replace dev %s parent 1: classid 1:1 htb rate %dbit burst %d %s\n"
                .formatted(link, bits, burst, ceiling));
        for (int i = 0; i < QUEUES.size(); i++) {
            int id = FIRST_CLASS + i;
            script.append("class replace dev %s parent 1:1 classid 1:%d htb prio %d rate %dbit burst %d %s\n"
                    .formatted(link, id, i, bits / SURE_SHARE, burst / SURE_SHARE, ceiling));
            script.append("qdisc replace dev %s parent 1:%d handle %d: bfifo limit %d\n"
                    .formatted(link, id, id, burst + bytesInAMs * BUFFER_MS));
        }
        return script.toString();
    }
}
