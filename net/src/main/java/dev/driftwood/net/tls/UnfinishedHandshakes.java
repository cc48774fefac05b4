package dev.driftwood.net.tls;

import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory that one port's TLS handshakes take. Thread-safe.
 *
 * <p>The JDK keeps all that it has parsed from a handshake until that ends, and the sender chooses how much that is. Once
 * half of the room is taken, the handshake that has wasted the most is closed: its bytes, times the handshakes that have begun
 * since. So neither those who stall nor a few who send much can crowd out those who finish. The other half is for the
 * handshakes that have been closed and are still in memory, because their event loops are busy.
 */
public final class UnfinishedHandshakes {
    /** The most that the JDK was seen to make of a byte, which it does for a list of OCSP responders. */
    private static final int HEAP_PER_BYTE = 16;

    /** The JDK takes a message of half this length, and a handshake has few that are long. */
    private static final int MAX_BYTES_OF_ONE = 64 << 10;

    private final long maxBytes;
    private final Map<ChannelHandlerContext, Integer> received = new HashMap<>();

    /** Those that are not being closed, each with the number of handshakes that began before it. */
    private final Map<ChannelHandlerContext, Long> open = new HashMap<>();

    private long begun;
    private long receivedBytes;
    private long openBytes;

    public UnfinishedHandshakes(long heapBytes) {
        this.maxBytes = heapBytes / HEAP_PER_BYTE;
    }

    /** Whether the handshake may take in so many more bytes. They count until it has {@link #ended}. */
    boolean admit(ChannelHandlerContext handshake, int bytes) {
        List<ChannelHandlerContext> givingWay = new ArrayList<>();
        synchronized (this) {
            int before = received.getOrDefault(handshake, 0);
            boolean isClosing = received.containsKey(handshake) && !open.containsKey(handshake);
            if (isClosing || before + bytes > MAX_BYTES_OF_ONE || receivedBytes + bytes > maxBytes) {
                return false;
            }
            received.put(handshake, before + bytes);
            receivedBytes += bytes;
            open.computeIfAbsent(handshake, _ -> begun++);
            openBytes += bytes;
            while (openBytes > maxBytes / 2) {
                ChannelHandlerContext worst = Collections.max(open.keySet(), Comparator.comparingLong(this::wasteOf));
                open.remove(worst);
                openBytes -= received.getOrDefault(worst, 0);
                givingWay.add(worst);
            }
        }
        for (ChannelHandlerContext stalled : givingWay) {
            var _ = stalled.close();
        }
        return !givingWay.contains(handshake);
    }

    /** It has succeeded, or its connection has let go of it. */
    synchronized void ended(ChannelHandlerContext handshake) {
        Integer bytes = received.remove(handshake);
        if (bytes != null) {
            receivedBytes -= bytes;
            openBytes -= open.remove(handshake) != null ? bytes : 0;
        }
    }

    private long wasteOf(ChannelHandlerContext handshake) {
        return received.getOrDefault(handshake, 0) * (begun - open.getOrDefault(handshake, begun));
    }
}
