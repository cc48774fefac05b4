package dev.driftwood.net.transport;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The peers that this node has dialled, and that run a release which it cannot work with. To everything else they look as if they were
 * down, so an operator has to be told. Thread-safe.
 */
public final class RefusedPeers {
    private static final Logger log = LoggerFactory.getLogger(RefusedPeers.class);

    private final Map<Address, String> reasons = new ConcurrentHashMap<>();

    RefusedPeers() {}

    /** Why the last handshake with that address failed, if its release was the reason. */
    public Optional<String> reasonFor(Address peer) {
        return Optional.ofNullable(reasons.get(peer));
    }

    /** Warns once for each peer and reason. */
    void noteHandshake(Address peer, @Nullable Throwable failure) {
        if (!(failure instanceof Handshake.OtherFormat)) {
            reasons.remove(peer);
            return;
        }
        String reason = String.valueOf(failure.getMessage());
        if (!reason.equals(reasons.put(peer, reason))) {
            log.warn("The node at {} runs another release, and is refused: {}", peer, reason);
        }
    }
}
