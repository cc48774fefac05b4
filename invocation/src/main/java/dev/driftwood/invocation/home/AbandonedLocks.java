package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.AppliedWrite;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Finds the locks that home releases before an invocation fails. SQLite locks the file {@code NAME} by making the folder
 * {@code NAME.lock}. Such a lock is released if the invocation has saved nothing since it took it, but for other such locks
 * and SQLite's {@code NAME-journal}.
 *
 * <p><b>Why that is safe.</b> What the lock protects is as it was before the lock was taken, and no write of the function's can
 * follow, since the invocation is closing. Only the version that the invocation made is deleted, so never a later holder's lock.
 * Any other lock stays, because it is the only sign that the data may be half written.
 */
final class AbandonedLocks {
    /** More than SQLite can attach. With more than this none is released, since each would delay the failure. */
    private static final int MAX_LOCKS = 16;

    private final SequencedMap<String, AppliedWrite> held = new LinkedHashMap<>();

    /** Call it for each write that was applied, in order. */
    void note(AppliedWrite write, boolean takesLock) {
        if (takesLock) {
            held.put(write.getKey(), write);
        } else if (held.remove(write.getKey()) == null) {
            held.keySet().removeIf(lock -> !write.getKey().equals(journalOf(lock)));
        }
    }

    /** The last that was taken, of those that have not been tried. */
    Optional<AppliedWrite> next(List<AppliedWrite> tried) {
        return held.size() > MAX_LOCKS
                ? Optional.empty()
                : held.reversed().values().stream()
                        .filter(lock -> !tried.contains(lock))
                        .findFirst();
    }

    private static String journalOf(String lock) {
        return lock.substring(0, lock.lastIndexOf('.')) + "-journal";
    }
}
