package dev.driftwood.store.lock;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The writers of one key who take no turn. They have read nothing, so they cannot spoil one another,
 * and all share the gap between two turns. Gaps and turns alternate while both are wanted. Its {@link LockQueue} guards it.
 */
final class BlindWriterLock {
    private final Set<Long> waiting = new HashSet<>();
    private final Set<Long> writing = new HashSet<>();
    private boolean isDue = true;

    /** Of the writers that have asked beforehand, and may yet wait for other keys. */
    private final Map<Long, Long> ranks = new HashMap<>();

    void noteRank(long writer, long rank) {
        ranks.put(writer, rank);
    }

    /** If so, none of those who share the gap waits for a caller of this rank. */
    boolean areAllYoungerThan(long rank) {
        return ranks.values().stream().allMatch(theirs -> rank < theirs);
    }

    void add(long writer) {
        if (!admits(writer)) {
            waiting.add(writer);
        }
    }

    /** Call it only while nobody has the turn. */
    void open(boolean isTurnWanted) {
        if (!waiting.isEmpty() && (isDue || !isTurnWanted)) {
            writing.addAll(waiting);
            waiting.clear();
            isDue = false;
        }
    }

    boolean admits(long writer) {
        return writing.contains(writer);
    }

    boolean isWanted() {
        return !waiting.isEmpty();
    }

    boolean isOpen() {
        return !writing.isEmpty();
    }

    void remove(long writer) {
        waiting.remove(writer);
        writing.remove(writer);
        ranks.remove(writer);
    }

    void noteTurn() {
        isDue = true;
    }
}
