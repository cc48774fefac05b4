package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The locks that a run holds. Nothing tells a lock from another name, so each name that the run has created exclusively
 * counts as one until the run removes or renames it.
 *
 * <h2>Why no update is lost</h2>
 *
 * <ol>
 *   <li><b>A lock exists before anything is read under it.</b> Taking one unpins the files that are open for writing, and
 *       {@link WriteBehind} creates it before they can be looked up again.
 *   <li><b>A write is conditional on the version that was read,</b> if it changes the file in place or the file was read
 *       under a lock. See {@link ReadSet}. So a name that was wrongly taken for a lock loses nothing, and nor does a
 *       descriptor that is open only for reading and keeps its version.
 *   <li><b>What was written under a lock is saved before the lock is released.</b> Only an edit that is still under a lock
 *       which is named after its file waits for that one. It is conditional, so it loses nothing either.
 * </ol>
 */
final class Locks {
    private static final int HEAP_BYTES_OF_A_LOCK = 64;

    private final Environment environment;

    /** By {@link FileStatus#numberOf} their keys. Each took an effect, which bounds them. */
    private final SequencedSet<Long> held;

    Locks(Environment environment, List<Long> held) {
        environment.reservation.takeOnHeap((long) HEAP_BYTES_OF_A_LOCK * held.size());
        this.environment = environment;
        this.held = new LinkedHashSet<>(held);
    }

    SequencedSet<Long> toWire() {
        return held;
    }

    List<Long> latest(int atMost) {
        return held.reversed().stream().limit(atMost).toList();
    }

    /** As on NFS, files are looked up again, since the run may have opened them before the last holder saved them. */
    void take(String key) {
        if (held.add(FileStatus.numberOf(key))) {
            environment.reservation.takeOnHeap(HEAP_BYTES_OF_A_LOCK);
        }
        environment.reads.noteLockTaken(FileStatus.numberOf(key));
        environment.descriptors.files().forEach(OpenFile::settlePosition);
        environment.inodes.stored().forEach(inode -> inode.noteLockTaken(environment.descriptors.mayWrite(inode)));
    }

    /** Before the key is deleted or renamed. A folder may be a lock that an earlier invocation took for this one. */
    void beforeRelease(String key) {
        if (key.endsWith("/") || held.contains(FileStatus.numberOf(key))) {
            environment.inodes.stored().stream()
                    .filter(inode -> inode.hasUnsavedChanges() && !inode.name.equals(key))
                    .filter(inode -> !staysUnderItsOwnLock(inode, key))
                    .forEach(environment.writeBehind::saveNow);
        }
    }

    /** Saving a database in mid-transaction would show half of that to readers, and leave it so after a failure. */
    private boolean staysUnderItsOwnLock(Inode inode, String released) {
        String own = inode.name + Effect.Write.LOCK_SUFFIX;
        return inode.isEdited() && !own.equals(released) && held.contains(FileStatus.numberOf(own));
    }

    void release(String key) {
        if (held.remove(FileStatus.numberOf(key))) {
            environment.reservation.giveBackOnHeap(HEAP_BYTES_OF_A_LOCK);
            if (held.isEmpty()) {
                environment.reads.noteAllLocksReleased();
            }
        }
    }
}
