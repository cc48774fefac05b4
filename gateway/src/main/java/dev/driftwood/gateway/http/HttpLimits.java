package dev.driftwood.gateway.http;

import java.time.Duration;

/**
 * How much of a node a client may hold on to, and for how long.
 *
 * @param connections open connections; one more is refused, unless a stranger gives way
 * @param memoryBytes for the connections themselves, and for the heads and replies that they hold
 * @param idle how long a connection may wait for its next request
 * @param head how long a request's line and headers may take, from their first byte
 * @param stall how long a body, in either direction, may make no progress
 * @param linger how long a body that nobody wants is thrown away, so that its sender gets to read the response
 * @param patience how long a stranger may make no progress and still keep what another client needs
 */
public record HttpLimits(
        int connections,
        long memoryBytes,
        Duration idle,
        Duration head,
        Duration stall,
        Duration linger,
        Duration patience) {
    /** What a connection takes on the heap while its thread waits deep in a request. */
    static final int BUDGET_FOR_EACH_CONNECTION = 12 << 10;

    private static final int MOST_CONNECTIONS = 16_384;

    private static final int PATIENCE_OVER_SKIP = 10;

    /** So that a node with all the connections that it may have can still send a large reply. */
    private static final int SPARE_BYTES = 4 << 20;

    /** With room for any ordinary use, and with no haste to take it back. */
    HttpLimits(int connections, Duration idle, Duration head, Duration stall, Duration linger) {
        this(
                connections,
                (long) connections * BUDGET_FOR_EACH_CONNECTION + SPARE_BYTES,
                idle,
                head,
                stall,
                linger,
                stall);
    }

    public static HttpLimits within(long memoryBytes) {
        int connections = (int) Math.min(MOST_CONNECTIONS, memoryBytes / BUDGET_FOR_EACH_CONNECTION);
        return new HttpLimits(
                connections,
                memoryBytes + SPARE_BYTES,
                Duration.ofMinutes(2),
                Duration.ofSeconds(10),
                Duration.ofMinutes(10),
                Duration.ofSeconds(10),
                Duration.ofSeconds(2));
    }

    /** How long a reply waits for the rest of a small body that nobody wants, so that the connection can be used again. */
    Duration skip() {
        return patience.dividedBy(PATIENCE_OVER_SKIP);
    }

    /** Room for a key of 1,024 escaped bytes and the parameters of a presigned URL. */
    static final int REQUEST_LINE_BYTES = 8 * 1024;

    static final int HEADER_BYTES = 16 * 1024;

    /** Room for user metadata that is all short names. */
    public static final int HEADERS = 1100;

    static final int PARAMETERS = 256;
}
