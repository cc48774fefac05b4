package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A leader's wait for both of its followers to sync an entry, which then needs no round of witnesses. {@code HoldersAsWitnesses} says
 * why that is safe. If one of them is late, the other is asked again, with a round, and the group keeps to rounds for a while. Thread-safe.
 */
final class AllHoldersCommit {
    /** How much a slow holder, or a slow further witness, can add to a commit. */
    static final Duration PATIENCE = Duration.ofMillis(25);

    private static final Duration PAUSE_AFTER_A_MISS = Duration.ofSeconds(1);

    private final MonotonicClock clock;
    private final Map<NodeId, LogPosition> synced = new ConcurrentHashMap<>();
    private final AtomicReference<CompletableFuture<Void>> nextReply = new AtomicReference<>(new CompletableFuture<>());
    private volatile Set<NodeId> holders = Set.of();
    private volatile Deadline nextTry;

    AllHoldersCommit(MonotonicClock clock) {
        this.clock = clock;
        this.nextTry = Deadline.after(clock, Duration.ZERO);
    }

    boolean mayTry() {
        return nextTry.hasPassed();
    }

    /** Call it before each entry, with the three voters, or with none if it is to have rounds. */
    void begin(Set<NodeId> voters) {
        synced.keySet().removeIf(follower -> !voters.contains(follower));
        holders = voters;
    }

    void end() {
        holders = Set.of();
    }

    /** Those that the entry in flight waits for. Empty if it has rounds. */
    Set<NodeId> holders() {
        return holders;
    }

    boolean hasSynced(NodeId follower, LogPosition entry) {
        LogPosition last = synced.getOrDefault(follower, LogPosition.NONE);
        return last.term() == entry.term() && last.index() >= entry.index();
    }

    /** Takes one follower's acknowledgement as a holder, and waits for the other's. */
    boolean awaitBoth(NodeId follower, Set<NodeId> followers, LogPosition entry) {
        synced.merge(follower, entry, LogPosition::orLater);
        Objects.requireNonNull(nextReply.getAndSet(new CompletableFuture<>())).complete(null);
        if (TimeoutScheduler.awaitUntil(
                () -> followers.stream().allMatch(each -> hasSynced(each, entry)),
                nextReply::get,
                Deadline.after(clock, PATIENCE))) {
            return true;
        }
        end();
        nextTry = Deadline.after(clock, PAUSE_AFTER_A_MISS);
        return false;
    }
}
