package dev.driftwood.net.transport;

import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this node's own link has gone down, and holds that against the node for a while after it is back.
 *
 * <p>A link that flaps is down too briefly for peers to suspect the node or to elect other leaders, and they trust it again
 * at its first word. Every cut then delays the calls that were counting on it. So a node that has been cut off hands over its
 * leads and asks to be avoided, until its link has held for {@link #HOLD_DOWN}. Only the node itself can tell a bad link
 * from a busy peer: several peers fall silent together, and nobody else is heard either. Thread-safe.
 */
final class LinkFlapDetector {
    static final Duration HOLD_DOWN = Duration.ofSeconds(15);

    private static final Logger log = LoggerFactory.getLogger(LinkFlapDetector.class);

    private final LongSupplier nanoTime;
    private volatile long lastHeardAt;
    private volatile long heldDownUntil;

    /** The first peer that was found silent since anybody was last heard, and when that was. */
    private @Nullable NodeId firstSilentPeer;

    private long firstSilenceFoundAt;

    LinkFlapDetector(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        lastHeardAt = nanoTime.getAsLong();
        heldDownUntil = lastHeardAt;
    }

    void heardFromAnyPeer() {
        lastHeardAt = nanoTime.getAsLong();
    }

    /** Says that a peer which had seemed well has owed an answer since that time, for too long. */
    synchronized void foundSilent(NodeId peer, long owedSince) {
        long now = nanoTime.getAsLong();
        if (lastHeardAt - owedSince > 0) {
            return;
        }
        if (firstSilentPeer == null || lastHeardAt - firstSilenceFoundAt > 0) {
            firstSilentPeer = peer;
            firstSilenceFoundAt = now;
        } else if (!firstSilentPeer.equals(peer)) {
            if (!isHeldDown()) {
                log.warn("This node has lost touch with its peers, so it leads nothing until its link has been steady");
            }
            heldDownUntil = now + HOLD_DOWN.toNanos();
        }
    }

    boolean isHeldDown() {
        return heldDownUntil - nanoTime.getAsLong() > 0;
    }
}
