package dev.driftwood.lab.demo;

import dev.driftwood.client.InvocationReply;
import java.time.Duration;
import java.util.List;

/**
 * One invocation of the demo, and where it went.
 *
 * @param start the node that took the request
 * @param file the output's name in the demo's folder
 * @param sourceBytes of all the objects that it opened
 */
record Journey(
        String function,
        String source,
        String start,
        InvocationReply reply,
        Duration took,
        String file,
        long sourceBytes) {
    /** The hops at which the continuation left one node for another. */
    List<InvocationReply.Hop> moves() {
        return reply.trace().stream()
                .filter(hop -> hop.placement().equals("ship"))
                .toList();
    }

    long shippedBytes() {
        return moves().stream()
                .mapToLong(InvocationReply.Hop::continuationBytes)
                .sum();
    }

    static String size(long bytes) {
        return bytes < 1 << 20 ? Math.ceilDiv(bytes, 1024) + " KiB" : "%.1f MiB".formatted(bytes / (double) (1 << 20));
    }
}
