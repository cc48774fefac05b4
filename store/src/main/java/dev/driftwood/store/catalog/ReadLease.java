package dev.driftwood.store.catalog;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.wire.CatalogState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's right to answer from its copy of the catalog. A renewal asks a read quorum for its revisions, and fetches
 * whatever is newer. The lease then lasts for a fixed time from when that renewal <em>began</em>. Thread-safe.
 *
 * <p>A node can also extend its lease to the end of that of another node which has the same copy. It counts what that node had left from
 * when it <em>asked</em>. So every lease still ends within the fixed time of the beginning of a renewal that brought its copy.
 */
final class ReadLease implements LeaseSource {
    private static final Logger log = LoggerFactory.getLogger(ReadLease.class);

    /** The price of a longer lease is paid by whoever replaces or removes an entry, who waits this long. */
    static final Duration LENGTH = Duration.ofSeconds(2);
    /** If the groups that answered last time have not answered by now, all are asked, unless the primary is only busy. */
    static final Duration HEDGE_AFTER = Duration.ofMillis(250);

    /** A lease in use is extended once half is left, so an extension must give more than that. */
    private static final Duration USEFUL_EXTENSION = Duration.ofMillis(1400);

    /** A node that passes a lease on gets this much more for itself, and so can answer others meanwhile without asking. */
    private static final Duration MARGIN_FOR_PASSING_ON = Duration.ofMillis(200);

    private static final Duration PATIENCE = Duration.ofSeconds(3);
    /** Every request for a name that does not exist asks for a renewal, and must not be able to flood the groups. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(50);

    private final CatalogReplication replication;
    private final MonotonicClock clock;
    private final RequestCoalescer<ReadLease, Optional<Boolean>> renewals =
            RequestCoalescer.ofQuery((_, _, _) -> renewOnce());
    private final RequestCoalescer<Duration, Optional<Boolean>> extensions =
            RequestCoalescer.ofQuery((wanted, _, deadline) -> extendOnce(wanted, deadline));
    private final AtomicLong expiresAtNanos = new AtomicLong();
    private volatile LeaseSource source = NONE;
    private final AtomicBoolean isRenewingInBackground = new AtomicBoolean();

    // Renewals never overlap, and only they write these.
    private volatile long lastBeganAtNanos;
    private volatile boolean isFailing;
    private volatile Set<GroupRecipient> likelyQuorum = Set.of(CatalogQuorums.PRIMARY);

    ReadLease(CatalogReplication replication, MonotonicClock clock) {
        this.replication = replication;
        this.clock = clock;
        expiresAtNanos.set(clock.nanos());
        lastBeganAtNanos = clock.nanos() - SHORTEST_INTERVAL.toNanos();
    }

    /** Whether the lease is in force. One that is in use is renewed in the background, before anybody has to wait. */
    boolean isHeld() {
        long remainingNanos = remaining().toNanos();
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
        return repeat(() -> renewals.callDetached(this, deadline), deadline);
    }

    /** Waits for a lease, which unlike a renewal may lack a change that has only just been published. */
    boolean extend(Deadline deadline) {
        return repeat(() -> extensions.callDetached(USEFUL_EXTENSION, deadline), deadline);
    }

    void extendFrom(LeaseSource parent) {
        source = parent;
    }

    @Override
    public Duration confirm(long digest, Duration wanted, Deadline deadline) {
        if (remaining().compareTo(wanted) < 0) {
            var _ = extensions.callDetached(wanted.plus(MARGIN_FOR_PASSING_ON), deadline);
        }
        // The copy is read last, so it is at least as late as the one that this lease was given for.
        Duration left = remaining();
        return left.compareTo(LENGTH.dividedBy(2)) > 0 && replication.copy().digest() == digest ? left : Duration.ZERO;
    }

    private static boolean repeat(Supplier<CompletableFuture<Optional<Boolean>>> attempt, Deadline deadline) {
        boolean succeeded;
        do {
            succeeded = RequestCoalescer.valueNow(attempt.get()).isPresent();
        } while (!succeeded && deadline.pause(SHORTEST_INTERVAL));
        return succeeded;
    }

    void renewInBackground() {
        if (isRenewingInBackground.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    var _ = extensions.callDetached(USEFUL_EXTENSION, Deadline.after(PATIENCE));
                } finally {
                    isRenewingInBackground.set(false);
                }
            });
        }
    }

    private Optional<Boolean> extendOnce(Duration wanted, Deadline deadline) {
        if (isFailing || remaining().compareTo(wanted) < 0) {
            long askedAtNanos = clock.nanos();
            Duration granted =
                    source.confirm(replication.copy().digest(), wanted, deadline.atMost(LENGTH.dividedBy(2)));
            if (!granted.isPositive()) {
                return RequestCoalescer.valueNow(renewals.callDetached(this, deadline));
            }
            holdUntil(askedAtNanos + granted.toNanos());
        }
        return Optional.of(true);
    }

    private void holdUntil(long nanos) {
        expiresAtNanos.updateAndGet(held -> nanos - held > 0 ? nanos : held);
        isFailing = false;
    }

    private Duration remaining() {
        return Duration.ofNanos(Math.max(0, expiresAtNanos.get() - clock.nanos()));
    }

    private Optional<Boolean> renewOnce() {
        try {
            clock.sleep(Duration.ofNanos(Math.max(0, lastBeganAtNanos + SHORTEST_INTERVAL.toNanos() - clock.nanos())));
            lastBeganAtNanos = clock.nanos();
            catchUp(Deadline.after(PATIENCE));
            holdUntil(lastBeganAtNanos + LENGTH.toNanos());
            return Optional.of(true);
        } catch (NotApplied | InterruptedException e) {
            log.debug("Cannot renew the lease on the catalog: {}", e.getMessage());
            isFailing = true;
            return Optional.empty();
        }
    }

    private void catchUp(Deadline deadline) throws NotApplied {
        Map<GroupRecipient, CatalogState> answers = askLikelyQuorum(deadline);
        if (!isQuorum(answers)) {
            answers = ask(CatalogQuorums.ALL, deadline).await(ReadLease::isQuorum, deadline);
        }
        if (!isQuorum(answers)) {
            throw new NotApplied("only " + answers.size() + " mirrors answered, and the map's group did not");
        }
        CatalogState primary = answers.get(CatalogQuorums.PRIMARY);
        if (primary != null) {
            var _ = replication.pullFromPrimary(primary, deadline);
        } else {
            for (Map.Entry<GroupRecipient, CatalogState> answer : answers.entrySet()) {
                replication.pull(answer.getKey(), answer.getValue(), deadline);
            }
        }
        // The primary is always asked again, because one answer from it saves asking any mirror.
        var next = new HashSet<>(answers.containsKey(CatalogQuorums.PRIMARY) ? Set.of() : answers.keySet());
        next.add(CatalogQuorums.PRIMARY);
        likelyQuorum = Set.copyOf(next);
    }

    /** Two dozen more queries would only add to the load that has made the first one slow. */
    private Map<GroupRecipient, CatalogState> askLikelyQuorum(Deadline deadline) {
        Deadline patience = deadline.atMost(PATIENCE.dividedBy(2));
        var query = ask(likelyQuorum, patience);
        while (true) {
            Deadline hedge = patience.atMost(HEDGE_AFTER);
            Map<GroupRecipient, CatalogState> answers = query.await(ReadLease::isQuorum, hedge);
            if (isQuorum(answers) || !hedge.hasPassed() || patience.hasPassed() || !source.isPrimaryWell()) {
                return answers;
            }
        }
    }

    private static boolean isQuorum(Map<GroupRecipient, CatalogState> answers) {
        return CatalogQuorums.isReadQuorum(answers.keySet());
    }

    private ParallelPeerQuery<GroupRecipient, CatalogState> ask(Collection<GroupRecipient> groups, Deadline deadline) {
        return CatalogReplication.poll(groups, group -> {
            CatalogState state = replication.revisionsAt(group, deadline);
            if (!group.equals(CatalogQuorums.PRIMARY) && !CatalogRecovery.hasLostNothing(state)) {
                throw new NotApplied("its shard was revived, and it may lack changes");
            }
            return state;
        });
    }
}
