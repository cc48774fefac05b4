package dev.driftwood.net.transport;

import java.time.Duration;

/**
 * How long new work would have waited for one of a peer's cores, by its own word. That rides on every reply, so a node
 * that talks to a peer anyway need not ask.
 *
 * @param heardAtNanos on this node's monotonic clock
 */
public record PeerCpuBacklog(Duration length, long heardAtNanos) {}
