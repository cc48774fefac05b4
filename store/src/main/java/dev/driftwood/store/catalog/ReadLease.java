package dev.driftwood.store.catalog;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.wire.CatalogState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's right to answer from its copy of the catalog. A renewal asks a read quorum for its revisions, and fetches
 * whatever is newer. The lease then lasts for a fixed time from when that renewal <em>began</em>. Thread-safe.
 */
final class ReadLease {
    private static final Logger log = LoggerFactory.getLogger(ReadLease.class);

    /** The price of a longer lease is paid by whoever replaces or removes an entry, who waits this long. */
    static final Duration LENGTH = Duration.ofSeconds(2);
    /** If the groups that answered last time have not answered by now, all are asked. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(250);

    private static final Duration PATIENCE = Duration.ofSeconds(3);
    /** Every request for a name that does not exist asks for a renewal, and must not be able to flood the groups. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(50);

    private final CatalogReplication replication;
    private final MonotonicClock clock;
    private final RequestCoalescer<ReadLease, Optional<Boolean>> renewals =
            RequestCoalescer.ofQuery((_, _, _) -> renewOnce());
    private final AtomicBoolean isRenewingInBackground = new AtomicBoolean();

    // Renewals never overlap, and only they write these.
    private volatile long expiresAtNanos;
    private volatile long lastBeganAtNanos;
    private volatile boolean isFailing;
    private volatile Set<GroupRecipient> likelyQuorum = Set.of(CatalogQuorums.PRIMARY);

    ReadLease(CatalogReplication replication, MonotonicClock clock) {
        this.replication = replication;
        this.clock = clock;
        expiresAtNanos = clock.nanos();
        lastBeganAtNanos = clock.nanos() - SHORTEST_INTERVAL.toNanos();
    }

    /** Whether the lease is in force. One that is in use is renewed in the background, before anybody has to wait. */
    boolean isHeld() {
        long remainingNanos = expiresAtNanos - clock.nanos();
        if (remainingNanos > 0 && remainingNanos < LENGTH.toNanos() / 2) {
            renewInBackground();
        }
        return remainingNanos > 0;
    }

    /** Whether the last renewal found no read quorum. */
    boolean isFailing() {
        return isFailing;
    }

    /** Waits for a renewal that begins after this call, and returns whether one succeeded before the deadline. */
    boolean renew(Deadline deadline) {
        boolean renewed;
        do {
            renewed = RequestCoalescer.valueNow(renewals.callDetached(this, deadline))
                    .isPresent();
        } while (!renewed && deadline.pause(SHORTEST_INTERVAL));
        return renewed;
    }

    void renewInBackground() {
        if (isRenewingInBackground.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    var _ = renewals.callDetached(this, Deadline.after(PATIENCE));
                } finally {
                    isRenewingInBackground.set(false);
                }
            });
        }
    }

    private Optional<Boolean> renewOnce() {
        try {
            clock.sleep(Duration.ofNanos(Math.max(0, lastBeganAtNanos + SHORTEST_INTERVAL.toNanos() - clock.nanos())));
            lastBeganAtNanos = clock.nanos();
            catchUp(Deadline.after(PATIENCE));
            expiresAtNanos = lastBeganAtNanos + LENGTH.toNanos();
            isFailing = false;
            return Optional.of(true);
        } catch (NotApplied | InterruptedException e) {
            log.debug("Cannot renew the lease on the catalog: {}", e.getMessage());
            isFailing = true;
            return Optional.empty();
        }
    }

    private void catchUp(Deadline deadline) throws NotApplied {
        Map<GroupRecipient, CatalogState> answers = ask(likelyQuorum, deadline.atMost(HEDGE_AFTER));
        if (!CatalogQuorums.isReadQuorum(answers.keySet())) {
            answers = ask(CatalogQuorums.ALL, deadline);
        }
        if (!CatalogQuorums.isReadQuorum(answers.keySet())) {
            throw new NotApplied("only " + answers.size() + " mirrors answered, and the map's group did not");
        }
        CatalogState primary = answers.get(CatalogQuorums.PRIMARY);
        if (primary != null) {
            replication.recoverIfRevived(primary, deadline);
        }
        for (Map.Entry<GroupRecipient, CatalogState> answer : answers.entrySet()) {
            replication.pull(answer.getKey(), answer.getValue(), deadline);
        }
        // The primary is always asked again, because one answer from it saves asking any mirror.
        var next = new HashSet<>(answers.containsKey(CatalogQuorums.PRIMARY) ? Set.of() : answers.keySet());
        next.add(CatalogQuorums.PRIMARY);
        likelyQuorum = Set.copyOf(next);
    }

    private Map<GroupRecipient, CatalogState> ask(Collection<GroupRecipient> groups, Deadline deadline) {
        return CatalogReplication.poll(groups, group -> replication.revisionsAt(group, deadline))
                .await(answers -> CatalogQuorums.isReadQuorum(answers.keySet()), deadline);
    }
}
