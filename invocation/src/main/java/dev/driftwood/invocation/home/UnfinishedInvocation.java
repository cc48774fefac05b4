package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What {@link InvocationRecovery} keeps in memory of an unfinished invocation. The arguments and the outcome stay on disk.
 *
 * @param code the hash of its function's module
 * @param sentAt by the clock that the nodes share
 * @param bootsSeenUntil a machine that booted later went down while it was unfinished, and no attempt has been excused for that
 * @param boundTo the keys whose shards have to answer before it can end or be run again
 * @param isFromV37 whether it had begun to write, or to fail, under that format
 */
record UnfinishedInvocation(
        InvocationNumber number,
        String id,
        String code,
        int attempts,
        int excused,
        Instant sentAt,
        Instant bootsSeenUntil,
        Duration age,
        boolean isBound,
        List<KeyHash> boundTo,
        Optional<Blocked> blocked,
        String contestedKey,
        boolean isFromV37) {
    static UnfinishedInvocation of(Entry entry) {
        Request request = entry.getRequest();
        long sentAtMillis = InvocationNumber.rankMillisOf(request);
        return new UnfinishedInvocation(
                InvocationNumber.of(entry),
                request.getId(),
                request.getCode().getHash(),
                entry.getAttempts(),
                entry.getExcused(),
                Instant.ofEpochMilli(sentAtMillis),
                Instant.ofEpochMilli(Math.max(sentAtMillis, entry.getLastBootMillis())),
                Duration.ofMillis(entry.getAgeMillis()),
                CommitLedger.isBound(entry),
                namesThatBind(entry).map(KeyHash::of).toList(),
                entry.hasBlocked() ? Optional.of(entry.getBlocked()) : Optional.empty(),
                entry.getContestedKey(),
                LedgerTable.isFromV37(entry));
    }

    private static Stream<String> namesThatBind(Entry entry) {
        if (CommitLedger.isBound(entry)) {
            return entry.getRound().getKeysList().stream().map(PlannedKey::getName);
        }
        return entry.getV37Intents() > 0 ? Stream.of(entry.getV37OpenKey()) : Stream.empty();
    }

    long sequence() {
        return number.sequence();
    }

    /** A key of each shard that has a part in ending it. */
    List<KeyHash> shardsToEnd() {
        return Stream.concat(Stream.of(number.home()), boundTo.stream()).toList();
    }

    /** The same with the key at which its last attempt stopped. */
    Stream<KeyHash> shardsToGoOn() {
        return Stream.concat(shardsToEnd().stream(), blocked.stream().map(at -> new KeyHash(at.getKeyHash())));
    }

    /** A transaction that may have taken effect is first settled or applied. */
    int commandsToEnd() {
        return isBound ? 2 : 1;
    }

    /** Whether it may have to wait for a shard without limit, so that there is no point in logging its age any more. */
    boolean isPastAgeing() {
        return isFromV37 || (isBound && age.compareTo(InvocationDeadline.GIVE_UP_AFTER) >= 0);
    }
}
