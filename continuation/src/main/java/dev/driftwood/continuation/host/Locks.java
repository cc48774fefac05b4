package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.LocksState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The locks that a run holds. Nothing tells a lock from another name, so each name that the run has created exclusively
 * counts as one until the run removes or renames it.
 *
 * <h2>Why no update is lost</h2>
 *
 * <ol>
 *   <li><b>A lock exists before anything is read under it.</b> Taking one unpins the files that are open for writing, and
 *       {@link WriteBehind} creates it before they can be looked up again. The other files keep their versions, and
 *       {@link StaleReads} sees to it that nothing is overwritten after an outdated one has been read.
 *   <li><b>A write is conditional on the version that was read,</b> if it changes the file in place or the file was read
 *       under a lock. See {@link ReadSet}. So a name that was wrongly taken for a lock loses nothing.
 *   <li><b>What was written under a lock is saved before the lock is released,</b> and nothing else is. Only an edit that is still
 *       under a lock which is named after its file waits for that one. It is conditional, so it loses nothing either.
 * </ol>
 */
final class Locks {
    private static final int HEAP_BYTES_OF_A_LOCK = 96;

    private final HostState environment;

    /** How many had been {@link #taken} with each, by {@link FileStatus#numberOf} their keys. Effects bound them. */
    private final SequencedMap<Long, Integer> held = new LinkedHashMap<>();

    private int taken;

    Locks(HostState environment, LocksState state) {
        environment.reservation.takeOnHeap((long) HEAP_BYTES_OF_A_LOCK * state.getHeldCount());
        this.environment = environment;
        state.getHeldList().forEach(lock -> held.put(lock.getName(), lock.getOrdinal()));
        taken = state.getTaken();
    }

    LocksState toWire() {
        var state = LocksState.newBuilder().setTaken(taken);
        held.forEach((name, ordinal) -> state.addHeldBuilder().setName(name).setOrdinal(ordinal));
        return state.build();
    }

    /** How many the run has ever taken. */
    int taken() {
        return taken;
    }

    List<Long> latest(int atMost) {
        return held.sequencedKeySet().reversed().stream().limit(atMost).toList();
    }

    boolean holds(String key) {
        return held.containsKey(FileStatus.numberOf(key));
    }

    /** Whether it is the lock of a SQLite database that the run has open. */
    boolean isOfDatabase(String key) {
        return environment.inodes.stored().stream()
                .anyMatch(inode -> inode.isDatabase && key.equals(inode.name + Effect.Write.LOCK_SUFFIX));
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    /** Whether each lock that is held is this key, or a folder that leads to it. */
    boolean allContain(String key) {
        var containers = new HashSet<>(List.of(FileStatus.numberOf(key)));
        for (int slash = key.indexOf('/'); slash >= 0; slash = key.indexOf('/', slash + 1)) {
            containers.add(FileStatus.numberOf(key.substring(0, slash + 1)));
        }
        return containers.containsAll(held.keySet());
    }

    /** As on NFS, files are looked up again, since the run may have opened them before the last holder saved them. */
    void take(String key) {
        if (held.put(FileStatus.numberOf(key), ++taken) == null) {
            environment.reservation.takeOnHeap(HEAP_BYTES_OF_A_LOCK);
        }
        environment.reads.noteLockTaken(FileStatus.numberOf(key));
        if (isOfDatabase(key)) {
            // A journal that stays is written over unread, and owes nothing to what an earlier transaction saw of it.
            environment.reads.forget(key.substring(0, key.length() - Effect.Write.LOCK_SUFFIX.length()) + "-journal");
        }
        environment.staleReads.noteLockTaken(key);
        environment.descriptors.noteLockTaken();
        environment.inodes.stored().forEach(inode -> inode.noteLockTaken(environment.descriptors.mayWrite(inode)));
    }

    /**
     * Before the key is deleted or renamed. A folder that the run did not make may be a lock that an earlier invocation took for
     * this one. That is believed of one that is named so. For any other, no file is saved, but what was read is not overwritten blindly.
     */
    void beforeRelease(String key) {
        Integer ordinal = held.get(FileStatus.numberOf(key));
        if (ordinal != null) {
            saveWhatChangedSince(ordinal, key);
            environment.staleReads.check();
        } else if (key.endsWith(Effect.Write.LOCK_SUFFIX) || key.endsWith("/lock/")) {
            saveWhatChangedSince(0, key);
        } else if (key.endsWith("/")) {
            environment.inodes.stored().forEach(Inode::replaceOnlyWhatWasRead);
        }
    }

    /** Before the key is deleted. Releasing a lock passes on nothing that was read. */
    void beforeDeleting(String key) {
        if (!holds(key)) {
            environment.staleReads.beforeChanging(key);
        }
    }

    /** The key has been deleted. It may fail the run, so it comes last. */
    void noteDeleted(String key) {
        if (holds(key)) {
            release(key);
            environment.staleReads.noteLockRemoved();
        }
    }

    void release(String key) {
        if (held.remove(FileStatus.numberOf(key)) != null) {
            environment.reservation.giveBackOnHeap(HEAP_BYTES_OF_A_LOCK);
            environment.staleReads.forgetChecked();
            if (held.isEmpty()) {
                environment.reads.noteAllLocksReleased();
            }
        }
    }

    private void saveWhatChangedSince(int ordinal, String released) {
        environment.inodes.stored().stream()
                .filter(inode -> inode.hasUnsavedChanges() && inode.locksAtChange >= ordinal)
                .filter(inode -> !inode.name.equals(released) && !staysUnderItsOwnLock(inode, released))
                .forEach(inode -> {
                    environment.writeBehind.makeDue(inode);
                    inode.isSettled |= released.equals(inode.name + Effect.Write.LOCK_SUFFIX);
                    environment.writeBehind.saveNow(inode);
                });
    }

    /** Saving a database in mid-transaction would show half of that to readers, and leave it so after a failure. */
    private boolean staysUnderItsOwnLock(Inode inode, String released) {
        String own = inode.name + Effect.Write.LOCK_SUFFIX;
        return inode.isEdited() && !own.equals(released) && holds(own);
    }
}
