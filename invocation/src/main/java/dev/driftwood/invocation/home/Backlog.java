package dev.driftwood.invocation.home;

import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The invocations that one home already had when this node started. Its {@link InvocationRecovery} guards it.
 *
 * <p>Their promised time runs from when the holders hear each other, and cold nodes can spend half of it on an election. No
 * {@link AttemptLiveness} sees that, since most of them appear only when the new leader has the log replayed. Each is older than this
 * replica, so the time is never more than it has really used.
 */
final class Backlog {
    /** Only what appears so soon after the log first moves can be old, whatever the clock of its gateway says. */
    private static final Duration TIME_TO_REPLAY = Duration.ofSeconds(5);

    private final Instant nodeStartedAt;
    private final Set<Long> sequences = new HashSet<>();
    private final Map<Long, Long> waitedUntil = new HashMap<>();
    private long firstIndex = Long.MIN_VALUE;
    private long firstNewSequence = Long.MAX_VALUE;
    private long seenAt;
    private long stoodStillUntil;
    private long majoritySince;
    private boolean hasWork;

    Backlog(Instant nodeStartedAt, long now) {
        this.nodeStartedAt = nodeStartedAt;
        seenAt = now;
        majoritySince = now;
    }

    /** For the half that a split has made. */
    Backlog(Backlog parent) {
        nodeStartedAt = parent.nodeStartedAt;
        sequences.addAll(parent.sequences);
        waitedUntil.putAll(parent.waitedUntil);
        firstIndex = parent.firstIndex;
        firstNewSequence = parent.firstNewSequence;
        seenAt = parent.seenAt;
        stoodStillUntil = parent.stoodStillUntil;
        majoritySince = parent.majoritySince;
    }

    /** A leader has replayed the whole log, so whatever is accepted from here on is new. */
    void seeLeadAt(long nextSequence) {
        firstNewSequence = Math.min(firstNewSequence, nextSequence);
    }

    /** Whether there is nothing more to see. */
    boolean isOver() {
        return sequences.isEmpty() && !isReplaying();
    }

    /** The invocation's promised time was not yet running at that moment. */
    void seeWait(long sequence, long until) {
        waitedUntil.merge(sequence, until, (known, _) -> known - until > 0 ? known : until);
    }

    void see(long index, List<UnfinishedInvocation> active, boolean holdersLookGone, long now) {
        if (holdersLookGone || now - seenAt >= ShardCircuitBreaker.OUTAGE.toNanos()) {
            majoritySince = now;
        }
        seenAt = now;
        if (firstIndex == Long.MIN_VALUE || index == firstIndex) {
            firstIndex = index;
            stoodStillUntil = now;
        }
        // A failure that could no longer be on time would only leave one half done.
        List<UnfinishedInvocation> old = active.stream()
                .filter(invocation -> sequences.contains(invocation.sequence())
                        || (isReplaying()
                                && invocation.sequence() < firstNewSequence
                                && invocation.sentAt().isBefore(nodeStartedAt)))
                .filter(invocation -> timeWithMajorities(invocation).compareTo(AttemptLiveness.PROMISED_TIME) < 0)
                .toList();
        sequences.clear();
        old.forEach(invocation -> sequences.add(invocation.sequence()));
        if (isOver()) {
            waitedUntil.clear();
        }
        hasWork = !holdersLookGone
                && old.stream().anyMatch(invocation -> invocation.blocked().isEmpty());
    }

    /** How much of its promised time the invocation has used at least. That is zero unless it is one of these. */
    Duration timeUsedBy(UnfinishedInvocation invocation) {
        return sequences.contains(invocation.sequence()) ? timeWithMajorities(invocation) : Duration.ZERO;
    }

    /** Whether any of them needs nothing but CPU time to end. */
    boolean hasWork() {
        return hasWork;
    }

    private boolean isReplaying() {
        return firstIndex == Long.MIN_VALUE || seenAt - stoodStillUntil < TIME_TO_REPLAY.toNanos();
    }

    private Duration timeWithMajorities(UnfinishedInvocation invocation) {
        long waitEnded = waitedUntil.getOrDefault(invocation.sequence(), majoritySince);
        return Duration.ofNanos(Math.min(seenAt - majoritySince, seenAt - waitEnded));
    }
}
