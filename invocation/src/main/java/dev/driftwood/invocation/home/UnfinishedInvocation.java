package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What {@link InvocationRecovery} keeps in memory of an unfinished invocation. The arguments and the history stay on disk.
 *
 * @param code the hash of its function's module
 * @param bootsSeenUntil a machine that booted later went down while it was unfinished, and no attempt has been excused for that
 * @param lastWrite the key of its last intent, which may be unsettled
 */
record UnfinishedInvocation(
        InvocationNumber number,
        String id,
        String code,
        boolean isTriggered,
        boolean isSuccessor,
        int attempts,
        int excused,
        Instant sentAt,
        Instant bootsSeenUntil,
        int intents,
        Duration age,
        Optional<KeyHash> lastWrite,
        Optional<Blocked> blocked,
        Optional<Fault> closing) {

    static UnfinishedInvocation of(Entry entry) {
        return new UnfinishedInvocation(
                InvocationNumber.of(entry),
                entry.getRequest().getId(),
                entry.getRequest().getCode().getHash(),
                entry.getRequest().hasOrigin(),
                entry.getRequest().getOrigin().hasInheritance(),
                entry.getAttempts(),
                entry.getExcused(),
                Instant.ofEpochMilli(entry.getRequest().getTimeMillis()),
                Instant.ofEpochMilli(Math.max(entry.getRequest().getTimeMillis(), entry.getLastBootMillis())),
                entry.getIntents(),
                Duration.ofMillis(entry.getAgeMillis()),
                entry.getIntents() > 0 ? Optional.of(KeyHash.of(entry.getOpenKey())) : Optional.empty(),
                entry.hasBlocked() ? Optional.of(entry.getBlocked()) : Optional.empty(),
                entry.hasClosing() ? Optional.of(entry.getClosing()) : Optional.empty());
    }

    long sequence() {
        return number.sequence();
    }

    /** The key at which its last attempt stopped. */
    Optional<KeyHash> blockedAt() {
        return blocked.map(at -> new KeyHash(at.getKeyHash()));
    }

    /** What it had computed when it was blocked, and would compute again. */
    Duration replayCpu() {
        return Duration.ofNanos(blocked.map(Blocked::getCpuMicros).orElse(0L) * 1000);
    }

    /** Whether any of its intents may have applied. */
    boolean mayHaveWritten() {
        return intents > blocked.map(Blocked::getFailedConditions).orElse(0);
    }

    /** The keys of the writes that it is known to have to settle or make. */
    Stream<KeyHash> keysToWrite() {
        return Stream.concat(lastWrite.stream(), blockedAt().filter(_ -> isBlockedAtWrite()).stream());
    }

    /** Whether it has a write to make at {@link #blockedAt}. */
    boolean isBlockedAtWrite() {
        return blocked.filter(Blocked::getIsWrite).isPresent();
    }
}
