package dev.driftwood.invocation.home;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.Optional;

/**
 * What one gateway does with a send whose id has had its {@linkplain EarlyRuns early run}. Thread-safe.
 *
 * <p>Such a send is accepted before it runs, and so cannot be refused for the queue that it will meet. While its function's calls are
 * held back, it therefore waits for the other send to be accepted, and is refused if that does not happen.
 *
 * <p>The other may have died with its gateway. So an id is refused in this way only for a time.
 */
public final class SecondSends {
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(200);
    private static final Duration LONGEST_REFUSAL = InvocationDeadline.PROMISED_ANSWER;
    private static final int IDS_REMEMBERED = 16_384;

    private final HomeClient homes;
    private final MonotonicClock clock;
    private final Cache<KeyHash, Deadline> refusedUntil = Caffeine.newBuilder()
            .maximumSize(IDS_REMEMBERED)
            .executor(Runnable::run)
            .build();

    public SecondSends(HomeClient homes, MonotonicClock clock) {
        this.homes = homes;
        this.clock = clock;
    }

    /**
     * Returns whether the send's function may start before it is accepted. If not, the send may have been withdrawn.
     *
     * @param isHeldBack whether calls of its function have lately had to queue on this node
     */
    public boolean countEarlyRun(PendingSubmission send, boolean isHeldBack) throws HomeUnreachable {
        String id = send.request().getId();
        KeyHash key = KeyHash.of(id);
        if (send.countEarlyRun()) {
            refusedUntil.invalidate(key);
            return true;
        }
        Optional<Deadline> refusal = Optional.ofNullable(refusedUntil.getIfPresent(key));
        if (isHeldBack && refusal.filter(Deadline::hasPassed).isEmpty() && !awaitRecord(send)) {
            refusedUntil.asMap().putIfAbsent(key, Deadline.after(clock, LONGEST_REFUSAL));
        }
        return false;
    }

    /** Returns false if the send has been withdrawn instead. */
    private boolean awaitRecord(PendingSubmission send) throws HomeUnreachable {
        Deadline patience = Deadline.after(clock, AcceptanceTimes.ASK_AT.minus(send.age()));
        do {
            if (homes.find(send.request().getId()).isPresent()) {
                return true;
            }
        } while (patience.pause(LOOK_INTERVAL));
        send.withdraw(PendingSubmission.HELD_BACK);
        return false;
    }
}
