package dev.driftwood.invocation.home.v37;

import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.V37Intent;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the locks that home releases before an invocation fails. SQLite locks the file {@code NAME} by making the folder
 * {@code NAME.lock}. Such a lock is released in two cases.
 *
 * <ul>
 *   <li>The invocation has saved nothing since it took it, but for other such locks and {@code NAME-journal}. What the lock
 *       protects is then as it was before.
 *   <li>{@code NAME} is a SQLite database, and is as it was or was last saved between two transactions. A file is saved in one
 *       write, so the database is then whole. SQLite need not roll a journal back under these locks, so they stay if a
 *       transaction over several databases has saved some and has not committed.
 * </ul>
 *
 * <p>A whole database's journal is deleted before its lock. SQLite would write the next transaction's journal over it, and act on what
 * is left of the old one when that transaction is rolled back.
 *
 * <p>No write of the function's can follow, since the invocation is closing. Only the version that the invocation made is deleted,
 * so never a later holder's lock. Any other lock stays, because it is the only sign that the data may be half written.
 */
final class AbandonedLocks {
    /** More than SQLite can attach. With more than this none is released, since each would delay the failure. */
    private static final int MAX_LOCKS = 16;

    /** SQLite saves one before the databases of a transaction that has several, and commits by deleting it. */
    private static final Pattern SUPER_JOURNAL = Pattern.compile(".*-mj\\p{XDigit}{9}", Pattern.DOTALL);

    private static final class Lock {
        final AppliedWrite write;
        final String file;
        boolean isSqlite;
        boolean isFileWhole = true;
        boolean guardsOtherWrites;

        @Nullable
        AppliedWrite journal;

        Lock(AppliedWrite write, boolean isSqlite) {
            this.write = write;
            this.file = write.getKey().substring(0, write.getKey().lastIndexOf('.'));
            this.isSqlite = isSqlite;
        }

        void note(AppliedWrite later, V37Intent intent) {
            if (later.getKey().equals(file)) {
                isFileWhole = intent.getIsSqlite();
                isSqlite |= isFileWhole;
            } else if (later.getKey().equals(file + "-journal")) {
                journal = intent.getDeletes() ? null : later;
            } else {
                guardsOtherWrites = true;
            }
        }

        Stream<AppliedWrite> toDelete() {
            return isSqlite && journal != null ? Stream.of(journal, write) : Stream.of(write);
        }
    }

    private final SequencedMap<String, Lock> held = new LinkedHashMap<>();
    private final Set<String> superJournals = new HashSet<>();

    /** A database has been saved since a super-journal was, and that is still there. */
    private boolean isHalfCommitted;

    /** Call it for each write that was applied, in order. */
    void note(AppliedWrite write, V37Intent intent) {
        String key = write.getKey();
        if (intent.getTakesLock()) {
            held.put(key, new Lock(write, intent.getIsSqlite()));
        } else if (held.remove(key) == null) {
            if (held.size() > MAX_LOCKS) {
                held.clear();
            }
            held.values().forEach(lock -> lock.note(write, intent));
            if (intent.getDeletes()) {
                superJournals.remove(key);
            } else if (SUPER_JOURNAL.matcher(key).matches()) {
                superJournals.add(key);
            }
            isHalfCommitted = !superJournals.isEmpty() && (isHalfCommitted || intent.getIsSqlite());
        }
    }

    /** What to delete next, of what has not been tried. The lock that was taken last goes first. */
    Optional<AppliedWrite> next(List<AppliedWrite> tried) {
        return held.size() > MAX_LOCKS
                ? Optional.empty()
                : held.reversed().values().stream()
                        .filter(lock -> lock.isFileWhole && !(lock.isSqlite ? isHalfCommitted : lock.guardsOtherWrites))
                        .flatMap(Lock::toDelete)
                        .filter(write -> !tried.contains(write))
                        .findFirst();
    }
}
